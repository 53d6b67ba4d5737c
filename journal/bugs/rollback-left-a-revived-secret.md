# A rollback left a revived secret

**Found by** a model tester of the clients.

**How it showed.** A secret with `max_versions` 1 was deleted through Vault's interface, and written again by a bad deploy. `rollback` called it lost, exited with 3, and left the bad value served.

**Cause.** What a read gave before a write is taken from the version before the newest, and that write had dropped it.

**Fix.** From format 4, the block notes that the secret was hidden, as it already did for an erasure. No layout changes.

**Test.** `a_rollback_hides_a_deleted_secret_of_which_the_next_write_left_nothing` in `crates/kedge/tests/truth.rs`.
