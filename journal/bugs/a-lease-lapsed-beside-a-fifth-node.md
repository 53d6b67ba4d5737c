# A lease lapsed beside a node that served

**Found by** the simulator, when [other changes](../mistimed-spares.md) dealt its fleets anew. A client without UDP whose four nodes were silent stayed late for up to 14 s.

**Cause.** A request that four nodes have makes no further attempt, and slept until its deadline. A crowd's client has four links. So neither its derives nor its renewal looked for a fifth, and the renewal did not use one that had come.

**A wrong guess.** I first let only the search go on. The fifth link was then up 3 s before the lease was asked of it.

**Fix.** A renewal has no such bound, and a derive that has reached it still looks further. A stream's silence counts from its first unanswered request.

**Cost.** In a stall of every node, a crowd's clients on streams may dial after about 4 s, where most did so only once their leases had lapsed.

**Test.** `known_issue_without_udp_clients_whose_own_nodes_fall_silent_are_slow_to_try_others` fails with "it has got worse" without the renewal's part.
