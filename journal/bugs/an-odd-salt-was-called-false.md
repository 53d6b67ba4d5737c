# A PSS signature with an unusual salt was called false

**Found by** a model, looking for other ways to the wrong verdict of [transit's fields](vaults-signatures-were-called-false.md).

**How it showed.** Vault signs with `salt_length=20`, and verifies that with no length named. The agent answered `valid: false`, as its manual admitted.

**Cause.** aws-lc's Rust interface verifies only with a given length, so the agent tried the two usual ones.

**Fix.** After a mismatch the agent reads the length from the signature with the public key, and has the cluster verify with that. The verdict is still aws-lc's.

**Cost.** A mismatch of an RSA signature takes one more read.

**Test.** `unnamed_salts` in `python/tests/test_rsa.py`, beside a real Vault.
