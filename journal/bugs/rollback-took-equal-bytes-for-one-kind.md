# `rollback` took equal bytes for the same kind

**Found by** the [model of a secret](../secret-lives.md), which a model wrote.

**How it showed.** A `SecretBinary` was replaced by text with the same bytes, or the reverse. If the old version was gone or deleted, `rollback` changed nothing and exited with 0.

**Cause.** Where the old value can't be read, the plan compares hashes from the timeline, and those say nothing of the kind.

**Fix.** A deleted version of another kind is restored. If the version is gone, the secret counts as right only where every version that it can have had is known to be of today's kind. Otherwise it is `perhaps lost`.
The model then found that a repeat exited with 3 once the rollback's own write had pushed the old version out. So that write notes its time in the labels.

**Cost.** Exit 3 for some secrets that are right: those with their old bytes whose old version is gone, if AWS's interface has written them or they were erased since.

**Test.** `test_a_rollback_does_not_take_equal_bytes_for_the_same_kind` in `python/tests/test_secret_lives.py`.
