# Transit went on publishing a disabled key

**Found by** a model, as a tester.

**How it showed.** A signing key was disabled. Its JWKS was empty and `keys public` refused, but `transit/keys/NAME` gave its public key as before.

**Cause.** That view looked only for a destruction, since Vault's keys can't be disabled.

**Fix.** Its public keys are empty while it is disabled.

**What did not work.** Answering 404 was considered. Tools that manage keys would then try to make it again.

**Cost.** None.

**Test.** `test_a_disabled_key_shows_no_public_key` in `python/tests/test_key_import.py`.
