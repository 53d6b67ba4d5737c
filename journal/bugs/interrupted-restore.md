# An interrupted `restore --dev` became a cluster with another secret

**Found by** a model tester of the operator's tools.

**How it showed.** After Ctrl-C, a second restore refused the folder, and `kedge dev` made a new master secret there without a
word. Each interrupted backup or restore also left a hidden draft as large as the data.

**Cause.** The plan was written first, and removed only on an error. Nothing removed drafts.

**Fix.** A mark is in the folder until the restore has ended: `kedge dev` refuses it, and a restore takes it. A draft is locked by
its maker, and the next one beside it removes those that are not.

**Cost.** None.

**Test.** `a_restore_that_was_killed_starts_no_empty_cluster_and_can_be_run_again` in `crates/kedge/tests/jobs.rs`, and the test
in `crates/kedge/src/operator/drafts.rs`.
