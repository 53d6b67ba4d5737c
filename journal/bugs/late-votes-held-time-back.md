# Late votes held cluster time back, with no doubt shown

**Found by** a model that followed up [seed 98630](a-dead-process-outvoted-its-successor.md), in which a vote was aged from its arrival. Both cases were shown on the registry's code with scripted links.

**How it showed.**
1. One of three replicas had a clock that stood, and another's messages came ever later. The leader's time followed the late one without bound, and it called that current.
2. Every clock was right, and a jam delayed both followers' messages ever more, up to 4 s. When it cleared, the leader answered by a time 3.8 s old.

**Cause.** A vote that is late looks like one from a slow clock. What bounds the harm is the round that each answer waits for: a replica's word in it comes behind its votes, so those are new.
But that says nothing of a replica that the round did not need. And the votes were counted every 20 ms, so an answer could go by those from before its round had ended.

**Fix.** Each vote comes with the receiver's timer as its sender last heard it, so the receiver knows how late it may be. One that is a second later than the nearest majority's stands for the whole span
in which its clock may be. It raises the upper bound, sets no pace, and outvotes no clock within that span. New votes are counted before the next answer.

**The first fix left such a vote out,** as if its replica were down. A model tester then slowed one link to 0.7 s each way, and booted the third replica 400 days ahead. Nothing outvoted it, and two of three nodes
refused every client. A vote that is late by a second still shows that a year is wrong.

It also measured the delay by the receiver's vote. The same tester showed case 1 on processes, at the replica whose clock stood, where every delay looked like none. The timer follows the others' clocks then.

**What stays.** A replica whose clock crawls, and does not stand, sees a delay only once its own clock has gained a second on it. Until then it has the same messages at the same readings as in another run: its clock and the late
replica's are right, nothing is late, and the third host races its clock. It must serve in that run, or one host could stop every client. So it serves in this one.
The expected failure is `known_issue_a_replica_whose_clock_crawls_is_slow_to_know_a_late_vote`.

**Tried and dropped.** On paper:

| Design | Why not |
|---|---|
| A fixed limit on a vote's delay | Where every link is slow there would be no time, and so no answer |
| Only raise the upper bound by the delay | The late vote and the slow clock agree, and outvote the replica's own, which then casts no doubt |
| Measure the delay by a third replica's clock | One host that races its clock could make all the others look late |

**New with this fix, and [mended later](a-slow-link-shielded-a-far-clock.md).** A model tester restarted one replica 400 days ahead, and slowed the link between the other two to 8 s each way. A late vote agrees with no other (`is_agreed`), so that clock is never outvoted, `status` does not
name it, and writes without `Date` get 503. The fix stays, since the old bug served what had expired. Three tries at a rule test did not show it, since they slowed all of a replica's messages.
`a_far_clock_is_outvoted_across_a_slow_link` slows just that link, by 2 s. Then 10 of 15 confirms were in doubt, and only the wrong replica named its own clock. A clock that was outvoted before the link slowed stays outvoted.

**Cost.** A field of format 4 in the replicas' gossip. A late link together with a wrong clock can put the time in doubt, by as much as the link's round trip. Up to three times as many counts. Not measured.

**Tests.** `time::ever_later_votes_and_one_wrong_clock_do_not_hold_time_back_unseen`, `a_replica_whose_clock_stands_knows_a_late_vote_by_the_others_clocks`, `a_late_vote_still_speaks_against_a_clock_that_is_far_ahead` and `what_is_answered_as_a_jam_clears_goes_by_the_votes_that_came_with_it`.
