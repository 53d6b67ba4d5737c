# A half-cut leader doubts the time

`kedge-sim --lasting replay 9200710` failed at commit 258fb042: a sound node took no write for as long as the faults lasted.

Of five replicas, the leader could not hear two, and the clock of a third had stopped. The leader kept its quorum, so nobody replaced it. But it heard only three votes for the time, and a majority of five needs all three. So cluster time stayed in doubt, and writes without their client's time got 503. Dated writes, reads and derives went on.
The manual says as much of replicas that are down. Here three replicas were sound and heard each other, and any of them would have led without a doubt.

My first guess was the sequencer, which could not reach the leader either. Its blocks went round by another replica, and were anchored within 5 ms.

**Cause.** A leader ranks the voters by their round trips, and counts a second against each for a voter that it can't reach. But it ranked only over the voters that it heard itself, so its own cut links cost it nothing.

**Fix.** A slot that any of them hears counts too. So after 2 s the leader hands over to one that hears more, whether or not the time is in doubt. Each such move is to a replica that hears more slots, so it can't go in circles. It also gives the cut-off replicas a leader again.

| Not chosen | Why |
|---|---|
| Replicas pass on the votes that they hear | A vote counts by its age, which a relay with a stopped clock would hide |
| Hand over only while in doubt | A leader can't tell whether the doubt is its own |

**Cost.** No format. A link between two replicas that stays cut now moves the lead away from both.

**Test.** `a_half_cut_leader_that_hears_a_stopped_clock_gives_way`.
