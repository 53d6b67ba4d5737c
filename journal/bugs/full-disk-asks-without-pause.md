# A node with a full disk asked for the same blocks without a pause

**Found by** a model tester of the store.

**How it showed.** In an idle cluster, peers kept sending it answers of 4 MiB.

**Cause.** It dropped the blocks, counted the answer as a success, and asked again at once.

**Fix.** It asks for no blocks while its disk fails or is far behind. The sync that it retries twice a second says when that has passed.

**Cost.** None.

**Test.** `gaps::a_node_whose_disk_is_full_asks_for_no_blocks_until_it_has_room`.
