# The trail's anchor in the simulator

[Reads wait for the anchor](reads-wait-for-the-trails-anchor.md), but the simulator's nodes had no trail, and the service skipped that wait for them. So no seed could show the three outages that testers found on real processes: [an overtaken answer](bugs/an-overtaken-answer-dropped-the-anchor.md), [a hung follower](bugs/a-hung-follower-got-one-mib.md) and [a crawling clock](bugs/a-crawling-clock-kept-the-lead.md).

That exception is gone. Each simulated node has a head that grows with its requests and writes, and the real code does the rest: reports, gossip, the leader's command, the answers, the wait and the probes.
Only the sealer is a stand-in, since the real one is threads and files. So a stalled sealer is still tested only by the audit crate.

**The oracle.** With `--lasting`, no key node that was never harmed may begin to wait for its anchor, even for a moment. The older demand, ten good seconds within forty, would pass a node that refuses reads half of the time.

**New faults.** Clocks at 1 to 60% on replicas and key nodes, and a witness's hung disk. A witness has no timers.
The other two outages need a MiB of log, or links that differ by milliseconds, which the seeds' loads don't bring. Each has a scene.

## What it showed
The heads changed every run's timing, and five scenes failed. Each was traced, and no seed or limit was changed.

| Scene | Cause |
|---|---|
| A second region restarts | [A bug](bugs/every-report-went-to-the-dead-replica.md) |
| The leader's region is killed | The simulator let a link's end overtake its last message, so the dead sequencer passed for linked |
| A twin stores a write | The check of disks samples one block in 24, and did not know that the host had copied that disk |
| A member's log can't be read | The worn byte was a value's, so the node could read the log's end, and rightly answered. My first guess, a fresh checkpoint, was wrong |
| A power cut takes the leader's disk | A slow sync takes any time up to its limit, so a follower had stored the write |
