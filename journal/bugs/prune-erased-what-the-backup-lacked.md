# `restore --app --prune` erased a secret whose value the backup lacked

**Found by** a model tester of the clients, by reading.

**How it showed.** A backup was taken while the cluster had lost a value. The secret was mended. A restore with `--prune` then erased
it, and exited with 0.

**Cause.** Such a backup holds the value as destroyed, and the restore took that for a secret that had not existed.

**Fix.** If a backup lacks values, each secret whose newest version it holds as destroyed is left alone and named, with exit 3.

**Cost.** With such a backup, a secret that had truly been destroyed is not pruned either.

**Test.** `a_prune_spares_a_secret_whose_value_the_backup_lacks` in `crates/kedge/tests/jobs.rs`.
