# A seed that a recovery had given up lived on in one node's memory

**Found by** a model tester of backups and rotation.

**How it showed.** A node that was paused through `recover --accept-loss` went on giving keys of the lost generation, which nobody could derive after its restart. If no node had the
seed, `newest` got 503 for good while `status` said SAFE.

**Cause.** A node kept any seed whose hash the view anchored, whether or not its store had it. And no report said which generations a node had.

**Fix.** A node keeps only the seeds that its store has, and in a new era uses none until it has read the store again. It reports when it lacks the newest, and `status` then names the generation and advises a rotation.

**Cost.** After a recovery, keys of later generations wait until the node has caught up. The report needs format 4.

**Test.** `a_seed_that_a_recovery_has_given_up_is_not_used_from_memory` in `node/src/join/seeds.rs`.
