# A returning node dropped blocks that it had acknowledged

**Found by** a model tester of the core.

**How it showed.** Of three nodes, one was copying when the sequencer's machine died. The third restarted with every acknowledged write, asked the copying one
for the blocks that the registry carried, and was told to copy the state. It did. Both then refused for good, and the writes were only in `set-aside/`.

**Cause.** Two rules were wrong. A node refuses to copy while a majority may rest on its acks, but it judged that by (term, height). The registry begins a term
whenever anchors stop, so the guard went off exactly when it was needed. And a node that had no state itself offered a copy.

**Fix.** The guard goes by hashes. A node whose chain is as high as what a majority has stored does not copy, unless the anchored chain, followed down through the carried blocks, is seen to
pass by its own. A node that is copying offers a copy only to an empty one.

**What was weighed.** Going by height alone would leave a node on a lost fork waiting for ever, if the majority needs it: `a_node_whose_blocks_lead_elsewhere_copies_however_high_they_go`.
Offering a copy only with all records would keep a node that is behind from pooling its records with a damaged peer's. So a store that skipped damage at its start still offers one.

**Cost.** A node on a lost fork asks the registry once before it copies. No format changes. Not measured.

**Tests.** `acks::a_new_term_lets_no_copy_start_while_a_majority_rests_on_this_node` and `a_node_that_is_copying_offers_a_copy_only_to_an_empty_one`.
