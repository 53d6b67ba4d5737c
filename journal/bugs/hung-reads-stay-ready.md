# A node whose reads hung stayed ready

**Found by** a model tester of the store, as a lead.

**How it showed.** Reads from the disk never ended, while syncs worked. Clients' reads filled their places and got 429, and `/readyz` passed.

**Cause.** Only syncs were timed.

**Fix.** The audit and the scrub read a little all the time. If one such step has run for 15 s, the node refuses reads and writes with "a read does not end", until it ends. It goes on deriving.

**What was weighed.** Timing clients' reads would blame the disk for a queue. The time is counted in the node's own steps, so a pause does not count.

**Cost.** A disk that takes over 15 s for 256 reads takes its node out of service.

**Test.** The store's `outages::a_read_that_does_not_end_is_noticed`.
