# An import took the number of a dropped version

**Found by** a model tester of the promises that no test covered.

**How it showed.** A key had had 1,001 versions, and was destroyed. A key file was imported under its name as version 1, and the first key's signature was then called false.

**Cause.** A destroyed key leaves a hash for each version that it has. A full key drops its oldest at each rotation, and those left none. Nor did the highest, once a name had noted 6,553.

**Fix.** Only a key with 1,000 versions drops one, so a number with 1,000 noted above it may have been used. So may any, once the list is full. An import gets such a number only if it brings another
version whose hash matches, which shows it to be the same key.

**Not taken.** Noting each version as it is dropped is exact, but adds a write of up to 64 KiB to each such rotation, and does nothing for keys that have dropped some already.

**Cost.** A destroyed key's backup from so long ago that its first versions have all been dropped must be restored `--as` another name.

**Test.** `a_number_that_a_destroyed_key_had_dropped_goes_only_to_the_same_key`.
