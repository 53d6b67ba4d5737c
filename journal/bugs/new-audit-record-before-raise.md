# Before the raise, a node stored audit records that the old release called damaged

**Found by** a model tester of backups.

**How it showed.** A client tried a named key at format 2. The earlier release's `audit verify` then said that the trail was
altered.

**Cause.** The refusal was recorded as a kind of event that came with format 3. So was a refused login.

**Fix.** Below format 3 these are recorded as a denial and as a refused certificate.

**Cost.** Such a record lacks the key's name.

**Test.** `below_format_3_a_refused_key_leaves_a_record_that_its_release_reads` in `crates/kedge/tests/releases.rs`.
