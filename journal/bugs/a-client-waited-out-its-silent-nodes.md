# A client whose own nodes were silent waited for a stall to end

**Seen** [in a rolling restart with kills](../two-untuned-workloads.md#what-makes-the-library-late). A client whose two nodes at home and whose spares were silent was late for 1 to 4 s, and up to 8 s in a crowd, although other nodes at home served.

**Cause.** It could only look for another node by dialling, and a fleet's dials [lengthen a stall of every node](../ending-the-feedback.md). So it waited until a stall had become unlikely.

**Fix.** Once its nodes at home are all overdue, it taps three others there. A node that answers within 40 ms and two round trips has not stalled, and is dialled at once. When that node answers its first ping, derives stop waiting for the silent ones.
With four of 12 simulated nodes silent, nobody is late any more. The same held for six more seeds, with 4 to 8 of 12 to 18 nodes silent.

**Wrong guess.** The taps and the dial alone left derives late for 2 s. The new link was up after 130 ms, but each derive still waited its 600 ms for the four nodes that had it.

**Cost.** Three short datagrams, at most once in 10 s, and none while a node states a queue. A client whose two nodes only hiccup together makes a handshake that it could have done without.

**Left.** A client whose UDP is blocked can't tap, and waits as before. So does one whose three taps all go to silent nodes.

## What was tried for the clients' other known issues
| Issue | |
|---|---|
| A region is lost in a client's first 1 to 3 s | Its first refuge is due after about 1 s, but waits for an upkeep that is up to 3 s away. Waking for it made two tests of a frozen region fail, with 87% on time where they need 90%. I did not trace that, and took it back |
| A crowd is slow to leave blocked UDP, or to return after its own cut | Every node is silent then, so taps say nothing. A stalled node's kernel still takes dials, and a query from each client would swamp the replicas. I found no sound rule |

**Tests.** `clients_whose_own_nodes_fall_silent_together_find_others_in_time`, and `a_small_fleet_finds_the_last_node_of_its_region_in_time`.
