# A recovery renewed a secret that reads had found ended

**Found by** a model, as a tester of 0.6.0 on real processes, in 7 of 11 runs.

**How it showed.** In [the state that slow stores left](slow-stores-stopped-the-cluster.md), reads found that a lock had ended. `recover` was the only way out, and the lock was back for an hour.

**Cause.** Reads had begun without the stored renewal. A recovery takes the highest stored block, and never read the list that said so.

**Fix.** [Reads no longer go ahead of a tail](../no-time-out-gives-up-a-member.md), so this release never gets there. For a log of 0.6.0 that has the list, a recovery goes on from the registry's head if no node has applied more,
and the chain's last block is from before the cold start.

**What failed.** My first version looked for that cold start in the view. By then the recovery has adopted the view from before it, so the lock still came back. It now goes by the term that the recovery noted at its start.

**Tests.** In `cold_starts.rs`, one test checks that the first read after a slow restart already has the renewal. Another brings a real 0.6.0 into that state, and recovers with upgraded replicas.
