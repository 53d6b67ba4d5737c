# A late pong passed for a cut, for a whole election

**Found by** a trace of derives without leases, and in the same minutes by a tester, with a pause of 0.3 s in a slow election. With us-east cut off, derives in both other regions took 500 to 900 ms for half a second, though nothing was short of CPU or network.

**Wrong guesses.** A new leader's first entries, which would keep the replicas from their stands; the pauses that a full node asks for; and cluster time catching up. A log line for each round showed stands arriving every 5 ms throughout, and the node calling itself cut off.

**Cause.** With two of five replicas gone, one pong that is 15 to 50 ms late leaves no majority. The verdict then lasted until a confirm came, which takes a leader. Plain derives were refused for it since there have been stands. The library's were only since [they heed the verdict](../pricing-derives-without-leases.md). Why that pong was late is not traced.

**Fix.** A stand ends the verdict, and a node that has the verdict asks for stands.

**Cost.** None was seen. A true cut stops stands and pongs together.

**Tests.** `a_node_is_not_cut_off_while_a_quorum_stands_whatever_the_pongs_say` and `a_node_that_takes_itself_for_cut_off_asks_for_stands`. With networks that have room, the cut of us-east made 198 requests late, where it had made 1,974.
