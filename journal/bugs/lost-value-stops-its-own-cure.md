# A value that no disk had could not be replaced or destroyed

**Found by** a model tester of the store and backups.

**How it showed.** `restore --app`, `import --overwrite`, and Vault's put, delete and destroy each failed with the advice to write
the secret again or delete it.

**Cause.** Each reads the secret or its history before it writes, and took that read's failure for an outage.

**Fix.** A history that is asked for its writers, or for as many values as fit, leaves out a lost one. The commands take a lost
value for one that differs, and replace it on the condition of its version.

**Cost.** An import compares the names of such a page one by one.

**Test.** `a_value_that_no_disk_has_can_be_replaced_and_destroyed` in `crates/kedge/tests/jobs.rs`.
