# Late votes held cluster time back, with no doubt shown

**Found by** a model that followed up [seed 98630](a-dead-process-outvoted-its-successor.md), in which a vote was aged from its arrival. Both cases were shown on the registry's code with scripted links, and not on processes.

**How it showed.**
1. One of three replicas had a clock that stood, and another's messages came ever later. The leader's time followed the late one without bound, and it called that current.
2. Every clock was right, and a jam delayed both followers' messages ever more, up to 4 s. When it cleared, the leader answered by a time 3.8 s old.

**Cause.** A vote that is late looks like one from a slow clock. What bounds the harm is the round that each answer waits for: a replica's word in it comes behind its votes, so those are new.
But that says nothing of a replica that the round did not need. And the votes were counted every 20 ms, so an answer could go by those from before its round had ended.

**Fix.** Each vote comes with the last that its sender had from the receiver, which so knows by its own clock how late it may be. One that is a second later than the nearest majority's is left out,
as if that replica were down. New votes are counted before the next answer.

**Tried and dropped.** On paper:

| Design | Why not |
|---|---|
| A fixed limit on a vote's delay | Where every link is slow there would be no time, and so no answer |
| Only raise the upper bound by the delay | The late vote and the slow clock agree, and outvote the replica's own, which then casts no doubt |
| Measure the delay by a third replica's clock | One host that races its clock could make all the others look late |

**Cost.** A field of format 4 in the replicas' gossip. A replica whose link is late or cut one way counts as down, so a clock that goes wrong meanwhile puts the time in doubt. Up to three times as many counts. Not measured.

**Tests.** `time::ever_later_votes_and_one_wrong_clock_do_not_hold_time_back_unseen` and `what_is_answered_as_a_jam_clears_goes_by_the_votes_that_came_with_it`.
