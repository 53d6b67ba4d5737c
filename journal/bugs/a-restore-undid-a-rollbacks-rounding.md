# `restore --app` after a `rollback` wrote a needless version

**Found by** [the model of a secret](../secret-lives.md), at seeds 650447 and 702935.

**How it showed.** A rollback had put a token back with its lifetime. The restore wrote it again, and so `previous` gave the current value.

**Cause.** The nodes tell a rollback the former end in whole seconds, and the restore [wanted the very millisecond](a-restore-took-a-near-end-for-the-same.md).

**Fix.** The backup's end, rounded down, counts as the same.

**Not chosen.** Telling the milliseconds would change a message of format 5. Taking any end within that second would keep a later put's.

**Cost.** None.

**Test.** `test_a_restore_leaves_a_lifetime_that_a_rollback_has_put_back` in `python/tests/test_secret_lives.py`.
