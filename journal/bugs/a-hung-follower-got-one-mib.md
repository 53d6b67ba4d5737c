# A follower with a hung disk got one MiB of the log

**Found by** a model that hung the disk of the registry's leader, on real processes in three regions.

**How it showed.** The leader handed over, and soon its region's node refused every read, for 52 s of 60. `status` said `DOWN` in a fifth of its calls, and blamed the key nodes.

**Cause.** Raft probes a follower with one message until it gets an ack, and a hung disk holds every ack back. So the new leader sent the same MiB twenty times a second, and that replica's state stood still. It went on passing quorum checks, which take the head from the leader. But the [trails' anchors](../reads-wait-for-the-trails-anchor.md) and the status come from its own state.
A follower whose disk hung later was not being probed, and went on following. That is why the earlier tests passed.

**Fix.** Each replica's pongs already say how far it has applied the log. A leader that probes below that point goes on from there, without waiting for acks. Only where to send next changes: nothing counts as stored.

| Not chosen | Why |
|---|---|
| A replica that stays behind answers nothing | Its region's rounds would go abroad, at up to twice the time, although it can answer them well |
| A new message for "received, not stored" | It needs a format, so it would not help before the raise |
| Only have nodes [ask the other replicas](an-overtaken-answer-dropped-the-anchor.md) | Done too. Alone it leaves the wrong status, old carried blocks, and 20 MiB a second on that link |

**Cost.** No format. A leader of 0.7.0 still behaves as before.

**Tests.** `crates/consensus/src/tests/hung_disks.rs`. In the finder's cases, the longest gap in reads is now 0.4 s, and none of 30 calls of `status` says `DOWN`.
