# A pending put lost the previous value

**Found by** [the model of a secret](../secret-lives.md).

**How it showed.** If the previous version was deleted at a pending put, `previous` found none even after its undelete. It also found none after a pending put under a `max_versions` of 1, although `AWSPREVIOUS` did.

**Cause.** `previous` is the revision below the newest, so a pending put copies it there. It left a gap for a deleted one, and the limit could drop the copy in the same write.

**Fix.** From format 6, a deleted value gets a deleted copy, which an undelete or a destroy takes along. The write spares that copy.

**Cost.** One more stored value in those cases.

**Test.** `test_a_pending_put_keeps_a_previous_value_that_is_deleted_or_over_the_limit` in `python/tests/test_secret_lives.py`.
