# A half-cut leader doubts the time

`kedge-sim --lasting replay 9200710` failed at commit 258fb042: a sound node took no write for as long as the faults lasted. It is open.

Of five replicas, the leader could not hear two, and the clock of a third had stopped. The leader kept its quorum, so nobody replaced it. But it heard only three votes for the time, and a majority of five needs all three. So cluster time stayed in doubt, and writes without their client's time got 503. Dated writes, reads and derives went on.
The manual says as much of replicas that are down. Here three replicas were sound and heard each other, and any of them would have led without a doubt.

My first guess was the sequencer, which could not reach the leader either. Its blocks went round by another replica, and were anchored within 5 ms.

| Option | Why not yet |
|---|---|
| Replicas pass on the votes that they hear | A vote counts by its age, which a relay with a stopped clock would hide |
| A leader in doubt hands over to one that hears more replicas | Probably right. But a leader can't tell whether the doubt is its own, so it needs a rule against handing over in circles |

Neither was tried. By reading, restarting the leader ends it, and so does mending the clock or the links.
The test is `known_issue_a_half_cut_leader_that_hears_a_stopped_clock_takes_no_undated_write`. Its twin without the stopped clock passes.
