# One replica took all of a region's logins

**Seen** [at full size](../where-the-time-goes.md). At 5,000 logins a second, Europe's only replica ruled on a third of them, with 0.68 of its 4 cores. For 12 s its host then withheld two cores.
Its queue grew past the 200 ms after which a client asks a second node, and that node asked the same replica. With the cores back, its notaries used 1.45 and still shed: 63,798 in all, and about 290,000 requests were late. The other four replicas shed none.

**Cause.** A node sent each petition to the replica that it confirms at. That choice goes by pongs and confirms, which stayed quick, since the notaries yield to them.

| Option | Verdict |
|---|---|
| Spread logins evenly | Each of Europe's would cross the ocean twice, also when nothing is busy |
| The replica says how long its queue is | A new message, which a frozen replica does not send |
| Learn each replica's usual time, and leave when it is exceeded | A standing queue becomes the usual time |
| Count the open petitions, times the gap between rulings | It reacts at once, but a node with few logins would take its own gaps for a queue |
| **The age of the oldest open petition, against the trip to another replica and a quorum's round** | Chosen. It needs no message and learns nothing |

In the node's test the near replica can rule on half of the logins. The longest wait was over 3 s after 3 s, and is 340 ms. With room, all stay near.
The signal is a round old, so a sudden overload still overshoots once.

A certificate costs a replica about 0.4 ms on those machines. That was not profiled or changed.
