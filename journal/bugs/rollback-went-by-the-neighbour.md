# `rollback` hid live secrets, by what a neighbouring version said

**Found by** two models, as testers: one after `import --history`, the other after a put of `AWSPENDING`.

**How it showed.** The plan said "it did not exist then" of a secret that had been read all along. The command hid it, and exited with 0.

**Cause.** A node's timeline says what a read gave before each put, and took that from the revision below the new one. That need not be the one which was replaced.
A stage can keep an old, hidden revision while the current one is dropped. An import brought a version that Vault had deleted in the same effect as the next.

**Fix.** The neighbour counts only if it has the number before, and is from an earlier effect. Otherwise the change says that it does not know, and the plan goes by the history or calls the secret lost.
The sequencer now notes in the block every put that replaces a hidden secret, so that one of those is still hidden again.

**Cost.** About 10 bytes in a block for each put on a hidden secret. No format changes. A node of 0.5.0 still answers wrongly.

**Test.** `a_put_does_not_take_any_neighbour_for_what_it_replaced` in `crates/core/src/query/timeline.rs`.
