# Transit's refusal of a passed-over field misled, or was missing

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** A service had signed through 0.5.0 with `algorithm`. It was told to leave that out, and then its signatures were called false. A `key_version` beside a batch chose an old version, where Vault takes the newest.

**Cause.** [The fix for such fields](vaults-signatures-were-called-false.md) thought only of Vault's proofs, and missed one place.

**Fix.** The refusal names the field that keeps the old meaning, and the missed place is refused.

**Cost.** Such a batch needs the version in each item.

**Test.** `test_a_refused_hash_field_names_the_one_that_is_heeded` and `test_a_version_beside_a_batch_encrypts_nothing` in `python/tests/test_key_import.py`.
