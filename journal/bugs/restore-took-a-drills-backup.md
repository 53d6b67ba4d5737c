# `restore --app` took a drill's backup for the real cluster's

**Found by** a model, as a tester, from reading the code.

**How it showed.** A backup of a drill could be restored into the real cluster. That would write the drill's values, and with `--prune` erase every secret made since the drill began.

**Cause.** The command compares only master secrets, since a restored cluster has a new id. A drill has the same secret.

**Fix.** A backup holds the policy, which says whether it is of a drill. Such a backup goes only into the cluster that made it, also with `--key`.

**Cost.** None. A whole cluster can still be made from a drill's backup, which may be the last one left.

**Test.** `a_script_must_declare_a_drill_and_no_client_moves_to_it_by_mistake` in `crates/kedge/tests/backup.rs`.
