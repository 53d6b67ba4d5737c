# A node with only a claim held up a recovery for ever

**Found by** the simulator's seed 67878, in [a long run](../long-runs-before-0.4.0.md).

**How it showed.** `recover --accept-loss` waited without end for one node to read its disk.

**Cause.** That disk had gone back to the genesis, when its `secret` was still a claim. A node that is down from then until a recovery has the same. Only a confirm makes a claim the anchored secret, and a
fenced node gets none. So it opened no store. Nor did it report an empty disk, since it had a secret.

**Fix.** To a recovery, a disk without an anchored secret is an empty one. No store is ever written beside a claim, and an empty disk counts in no majority. The claim stays, and is settled afterwards.

**Cost.** None.

**Test.** `regressions::a_recovery_does_not_wait_for_a_node_whose_disk_has_only_a_claim` in the simulator. With this change alone on f602a0b4, the seed passes.
