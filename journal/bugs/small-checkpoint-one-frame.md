# One damaged byte in each disk's checkpoint stopped a small cluster

**Found by** a review of the simulation's test of altered bytes, which had been loosened to alter one checkpoint only.

**How it showed.** A small index is saved as one frame. With a byte altered in it on every node, all lost the same records, and had nothing to pool.

**Fix.** From format 4 a checkpoint's first frames are written twice, and a start loads one of each pair. A larger index has enough frames that nodes are unlikely to lose the same, though they still can.

**Cost.** About 8 frames more in each checkpoint.

**Test.** `damage::a_small_checkpoint_outlasts_a_damaged_byte_without_any_peer`, and the simulation's test as it first was.
