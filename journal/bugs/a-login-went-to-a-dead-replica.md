# In an election, a login went to a far or a dead replica

**Found by** a trace of first keys while us-east was killed. Logins in the other two regions took 150 ms, but a few in the first half second took 1,170.

**Cause,** by reading. A node chose a petition's replica among those that can confirm. Without a leader it gives up on each in turn, so the choice fell on one abroad, and then on the one that had failed longest ago, which was dead. The client sends a copy only after a second. But a ruling needs no leader.

**Fix.** While logins come, the node's rounds ask for stands, and a nearer replica that has lately stood gets the petitions.

I did not also take one that has just been given up on, as derives do for their second question. It may be the dead one, and a petition goes only once.

**Cost.** Where the leader is not in the nearest quorum, one more short message a round.

**Test.** `in_an_election_logins_go_to_the_near_replica_that_stands`. [The figures](../first-keys-while-a-region-is-down.md).
