# An overtaken answer dropped the trail's anchor

**Found by** a model that ran real processes in three regions, with two replicas in one of them.

**How it showed.** With no lasting fault, and under steady plain derives, sound nodes refused every read for up to 22 s. They stayed ready.

**Cause.** A round with a derive also goes to a second replica, and went there without the report. Only the answer to a report names [the anchor](../reads-wait-for-the-trails-anchor.md). If the second answered first, that ended the round, and the other answer was dropped whole.
The anchor is a fact about the log, and has nothing to do with a round. Tying the two made it depend on one replica, and on the order of answers.

**Fix.** Each step of the anchor's way now takes the furthest that any replica gives:
- A node takes the anchor from any answer of its own history, and never takes it back.
- Both replicas of a round get its report. Otherwise the first could fall silent unnoticed, since the second ends each round in time.
- Once a head has waited 1.5 s, every replica gets the reports, four times a second. Those questions belong to no round and ask for no view, so a replica of 0.7.0 answers them too.
- A replica keeps a node's report unless it has one with a later head. A slow replica's old news used to replace that.

| Not chosen | Why |
|---|---|
| Report to every replica always | Each passes it on to all the others, so five replicas would handle five times the news |
| Pass over a replica whose anchors are late | The node can't tell it from the leader, and would move its rounds abroad for nothing |
| Put the anchor in the leader's word for each round | That is one word for all nodes, and would grow with the cluster |

**Cost.** No format, and the promise is the same. While most replicas' disks hang, each node sends each replica four more reports a second.

**Tests.** `crates/node/tests/rules/trails.rs` and `crates/registry/tests/rules/trails.rs`. In the finder's case, the longest gap in reads is now 0.1 s.
