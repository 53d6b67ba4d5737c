# A retired generation's keys stayed in the cache

**Found by** a model, as a tester of the clients.

**How it showed.** With `--cache-keys`, an agent gave a retired generation's keys for the cache's whole time.

**Cause.** Only time and a change of app ended an entry.

**Fix.** A key is cached under its lease's epoch, which rises with each change of policy. So a narrowed role takes effect too.

**Cost.** The keys are derived anew after each change of policy or membership. A revoked client gets no new lease, and so keeps them, as the manual says.

**Test.** `test_a_cached_key_goes_when_the_policy_changes` in `python/tests/test_cache.py`.
