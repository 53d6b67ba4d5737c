# Watchers heard twice of a kept delete

**Found by** a model, as a tester.

**How it showed.** A lock with a `ttl` was released by a delete. When its lifetime ended, watchers got a second delete under a new version.

**Cause.** Every expiry was reported, whether or not the secret could be read.

**Fix.** A node still remembers that change for `rollback`, and leaves it out of watches.

**Not taken.** Leaving out the erasure of a secret that Vault's delete has hidden. That ends a history which could still be read.

**Cost.** None. A node of 0.5.0 still reports both.

**Test.** `test_watchers_hear_of_a_kept_delete_once` in `python/tests/test_putting_back.py`.
