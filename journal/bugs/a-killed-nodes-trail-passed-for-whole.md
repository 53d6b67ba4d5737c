# A killed node's trail passed for whole

**Found by** a model tester of the audit trail.

**How it showed.** `audit verify` and `export` named an open chain, and exited with 0. `unused` erred the other way, for a dropped node that had returned. A paused joiner that lost its slot was called cut off.

**Cause.** The exit codes counted only sealed records. A node without a slot was taken for gone.

**Fix.** Both exit with 3 for a kill in the time asked about. That is not 1, so that an ordinary crash does not look like tampering. `verify` takes `--since`, and a cursor reports each kill once. A boot that the registry never heard of counts if its file is there.
A dropped node with an open chain is silent until it returns, and so for an hour is a joiner. One whose issuer is revoked is no longer awaited.

**Cost and what stays.** Scripts must expect the new code. A node that was removed while it ran still counts as killed, and rightly so: no export can fetch its last reads.

**Test.** `a_killed_nodes_last_reads_raise_a_doubt`, `a_boot_that_the_registry_never_heard_of_is_over_once_a_later_one_has_begun` and `the_trail_of_a_joiner_that_was_sent_back_is_awaited_for_an_hour`.
