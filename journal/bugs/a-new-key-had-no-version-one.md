# After a cold start, cosign could not verify with a new key

**Found by** a model, as a tester.

**How it showed.** The key's first version was 667,408. cosign stores a bare signature, and verifies it as `vault:v1:`.

**Cause.** A new key's first version leaps, since a lost history may have made a key of that name.

**Fix.** If a key has no version 1, transit's check of one tries its oldest. A match is valid. A mismatch stays an error, since the lost key may have made the proof.

**What did not work.** Starting at 1 again would bring back two seeds for one number. Taking `key_version=1` for the oldest when making an HMAC would do the same, so that stays refused.

**Cost.** Two more requests for such a check.

**Test.** `test_a_check_takes_a_missing_version_1_for_the_first_and_gives_no_false` in `python/tests/test_key_import.py`.
