# A loss that nobody agreed to

**Found by** a model's test of unchecked promises, on real processes of 0.7.0. 0.6.0 had two of its three cases, and the third was not run there.

**How it showed.** A recovery stopped, and asked for `--lose`, for `--keep`, or as a plain one for `--accept-loss`. The nodes that had caused the question were stopped, as when admins go to mend a disk. The registry's leader was paused for 3 s. The recovery then ended by itself, without acknowledged writes.

**Cause.** What fenced nodes said was only in the leader's memory, while the order was in the log. A new order forgot it too, and so did the same leader if the node came back with an older disk.

**Fix.** Two rules:

1. The leader commits each node's view and last blocks as *minutes* before it asks or decides anything, if they are beyond what the registry knew. What a node no longer shows then counts like an objection, until the recovery ends. That is a new command, so it needs format 8. An emptied registry goes by the format of the nodes' views and of the signers.
2. The replica that took the order stops repeating it once a leader has asked for `--lose` or `--keep`, and another leads. Its `--accept-loss` then lapses, as at a restart of that replica. This needs no format, and also covers a timeline that has only orders of its own, for which no loss is shown.

| Option | Why not |
|---|---|
| Commit them as objections | Replicas of 0.7.0 ignore one during a recovery, an emptied registry does not know its format, and a node has only one |
| Let every accepted loss lapse at a change of leader | I built that for format 7. Each order forms a new group, which often hands the lead on within seconds, so six rule tests without a fault then waited for a second order |
| Let it lapse while a node in the minutes is unheard | I built that too. It protects nothing before the raise, and the second rule made it needless |

**Cost.** One more commit in a recovery that hears anything new. Once a node has been heard, stopping it no longer lets a plain recovery end, and an accepted loss names what it had. After a question and a change of leader, the order must be signed again even if the missing disk has come back.
At format 7 a plain recovery still forgets a node that no view names as a member.

**Tests.** The five in the registry's `recovery/minutes.rs`.
