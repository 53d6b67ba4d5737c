# KMS called a retired version's proof false

**Found by** two models, as testers.

**How it showed.** After a retirement, `Verify` and `VerifyMac` called that version's genuine proofs invalid.

**Cause.** AWS's proofs name no version. The agent tried those in use, and took no match for a verdict.

**Fix.** If some versions could not be tried, no match is `KMSInvalidStateException`.

**Cost.** A forged proof gets that exception too, for a key with a retired version.

**Test.** `test_a_retired_versions_mac_is_not_called_false` in `python/tests/test_aws_kms.py`.
