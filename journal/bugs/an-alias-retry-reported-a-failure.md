# The retry of an alias call reported a failure after it had applied

**Found by** a model, as a tester, from reading.

**How it showed.** An SDK lost the answer to `CreateAlias` or `DeleteAlias`. Its retry got `AlreadyExistsException` or `NotFoundException`.

**Cause.** The retry read the name anew, and could not tell its own work from another's.

**Fix.** The call's first write has an idempotency key from the SDK's id. A retry that finds the work done sends a write that can't apply under that key. If the key is taken, an earlier attempt found the name as it needed it, so the call succeeds. That works at any agent.

**Not chosen.** The call's id in the alias's note, since a deleted alias has none.

**Cost.** An idempotency key for each such call. If the app has none left, the call goes without.

**Test.** `python/tests/test_alias_retries.py`.
