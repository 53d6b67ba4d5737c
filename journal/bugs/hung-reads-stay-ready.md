# A node whose reads hung stayed ready

**Found by** a model tester of the store, as a lead.

**How it showed.** Reads from the disk never ended, while syncs worked. Clients' reads filled their places and got 429, and `/readyz` passed.

**Cause.** Only syncs were timed.

**Fix.** The audit and the scrub read a little all the time. If one of those reads has taken 15 s, the node refuses reads and writes with "a read does not end", until it ends. It goes on deriving.

**What was weighed.** Timing clients' reads would blame the disk for a queue. The time is counted in the node's own steps, so a pause does not count.

**The first fix timed a whole step** of 256 reads. A model tester gave every node's disk 80 ms a read, and all refused at once. Its test showed that an audit of over a second was always due again, and left no turn for other upkeep. The pause now counts from its end.

**Cost.** One read of 15 s takes its node out of service until it ends.

**Test.** The store's `outages::a_read_that_does_not_end_is_noticed` and `reads_that_are_slow_do_not_count_as_hung`.
