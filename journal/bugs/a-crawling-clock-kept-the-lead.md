# A replica with a crawling clock kept the lead

**Found by** a model that slowed the leader's clocks to 1%, on real processes in three regions.

**How it showed.** Every node refused reads for 14 to 18 s of 30, while writes went on. A follower with such a clock did that to its own region.

**Cause.** A replica's timers borrowed time from its peers only while its clock stood quite still. Any movement passed for health. So the leader proposed the [trails' heads](../reads-wait-for-the-trails-anchor.md) once in 25 s, and a follower passed on reports once in 4 s. Every other duty was as late, but only this one stopped requests. The others' campaigns failed, since its appends kept their logs unequal.

**Fix.** A replica counts the pings of each slot against twice its own clock. Once a majority of all slots has gained half a second on that, its timers take the difference, and it is unfit to lead. So they run at no less than half the majority's pace. The registry's own timer follows.

A second model then cut the crawling leader's link to one of the other two. It can't tell whose clock is wrong then, so it led on, and reads stopped as before. So the leader also takes the heads whenever any one replica's timer has moved half a second. That duty alone is harmless to hurry.

| Not chosen | Why |
|---|---|
| Pace the heads by cluster time | The leader moves that too, on the same timer. And it mends one duty of many |
| Follow any one faster peer, as a stopped clock does | One racing clock would then end every time-out everywhere |
| Compare the times in the pings | A healed link delivers seconds of them at once. Counting one for each batch of inputs is already safe from that |

**Cost.** No format. It takes a majority of sound clocks: of three replicas with one down, neither of the others can tell whose clock is wrong. A crawling leader is then late with its other duties, such as replacing a sequencer.

**Tests.** `every_trail_is_anchored_in_time_whichever_replicas_clock_crawls`, and those in `crates/consensus/src/clock.rs`. In the finder's case, the longest gap in reads is now 0.3 s.
