# A joiner with a slow copy said that data was missing

**Found by** the simulator's [phase of progress](../progress-while-faults-last.md), in seeds 105 and 158.

**How it showed.** A joiner refused writes until the next piece of its copy came, up to 20 s later.

**Cause.** It asked for a block that its peers did not have yet, and then got it by the tree. Only a peer's answer or a whole state ended the note that peers lacked something.

**Fix.** A lack that was only of blocks ends once the node has all that is anchored. A lack of pieces stays.

**Cost.** None.

**Test.** `gaps::a_block_that_peers_lacked_and_the_tree_brought_leaves_no_data_missing`.
