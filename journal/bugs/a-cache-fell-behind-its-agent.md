# A cache fell behind what its own agent had said

**Found by** a model, as a tester of the clients.

**How it showed.** A write that was repeated at a caching agent succeeded, and that agent went on serving the old value. So it did after a read of many, a listing, a history or a watch had shown a newer one.

**Cause.** Only a write that the agent sent cleared an entry. A repeat finds its work done by a read, and sends none. Of two overlapping reads, the one that ended last was kept, whichever was newer.

**Fix.** The library tells the caches of each name and version in any answer, before its caller gets that. An older entry goes, and so does an older answer that is on its way.
The first fix left out the names that a page lacks, and the next model tester read a deleted secret that way.

**Not chosen.** Clearing the entry at the end of each edit, which mends one of these ways.

**Cost.** With `--cache-secrets`, two look-ups for each name in an answer, and a pass over the cache for each page by prefix.

**Test.** `python/tests/test_cache.py`, and `a_slow_read_does_not_replace_a_newer_one` in `crates/agent/src/cache.rs`.
