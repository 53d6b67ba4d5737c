# A `SecretBinary` came back as text

**Found by** a model, as a tester. It also suspected that `rollback` leaves a bad deploy's `AWSPENDING`, which was true.

**How it showed.** After `rollback` or `restore --app`, the reader of a PEM file found no `SecretBinary`. Both exited with 0.

**Cause.** Only the note in the labels says that a version is binary, and both commands wrote plain puts. They compared only bytes, too.

**Fix.** They compare the kind, and at format 6 write the note in the same part as the value. Below that, or where the note no longer tells, they name the secret and exit with 3.
`rollback` does the same for a version from after its time that keeps a stage.

**Not taken.** Removing that stage. Labels have no history, so nothing tells where it was before, and a second rollback could not put it back.

**Cost.** `restore --app` reads two histories for a binary secret. The restored version has a new id, as before. A new secret on a deleted one's name notes which old versions are binary. If it expires, that note goes, and their kind is lost unnoticed.

**Tests.** `test_a_binary_secret_comes_back_as_one` and `test_a_rollback_names_a_stage_that_it_leaves` in `python/tests/test_putting_back.py`.
