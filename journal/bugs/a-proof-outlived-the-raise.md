# A proof outlived the raise, and kept its node from being heard

**Found by** a model, by reading, after random rollbacks had left a raised cluster at format 6. No release had it.

**How it showed.** An accepted loss gave up the raise to format 7, which no logbook had noted yet. A node that had a proof from that time was later revoked and restored, and took a write. The others went back to between those two orders, and served the older value while it ran on its true disk. That happened in 2 of 2 runs. Without the raise, the node stopped the cluster.

**Cause.** A node shows its view only if it has no proof. At format 6 it gets no new one, so it showed the old one for good, and that was no news.

**Fix.** A node drops its proof once a block of a branch at format 6 is anchored, just when it would replace it at format 7. Its next mark then also has the layout that 0.6.0 reads. Always showing the view too would have mended only the first.

**Test.** `a_node_drops_its_proof_once_it_follows_a_history_that_gives_none`.
