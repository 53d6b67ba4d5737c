# `restore --app` took another cluster's file, and left lifetimes

**Found by** model testers of backups and of the clients.

**How it showed.** With staging's backup and `--prune`, it erased production's secrets. A secret with the backup's value and a new
lifetime was "unchanged", and then expired; `import --overwrite` did the same. In a full app, each run stopped at the same name.

**Cause.** Only the app's name was checked, and only values were compared. Names were settled in order, so writes came before the
deletes that would make room.

**Fix.** The backup's master secret must be the cluster's. That, and not the cluster's id, since a restored cluster has a new id.
Lifetimes are compared too. What is pruned goes first.

**Cost.** One more read for each secret that has the wanted value already.

**Test.** `an_app_is_restored_from_its_own_cluster_with_its_lifetimes_also_when_it_is_full` in `crates/kedge/tests/jobs.rs`.
