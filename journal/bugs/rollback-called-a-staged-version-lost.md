# `rollback` called a staged version lost

**Found by** the model that fixed [a rollback across a gap](a-rollback-across-a-gap-in-the-history.md).

**How it showed.** A stage had kept the wanted version, and the next one was dropped. The command called it lost, and exited with 3.

**Cause.** The dropped version might have come before the time.

**Fix.** The plan counts the puts since the time. If they account for every later number, none came before.
That fails for a secret that is deleted now, or has had a pending put or a put after a delete since. Those are still a known issue. The replaced number in each change would settle all, but clients of 0.5.0 could not read it.

**Cost.** None.

**Test.** `test_a_rollback_reaches_a_version_that_only_a_stage_has_kept` in `python/tests/test_putting_back.py`.
