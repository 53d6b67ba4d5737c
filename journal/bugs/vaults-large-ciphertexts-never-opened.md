# Vault's larger ciphertexts never opened

**Found by** a model, as a tester.

**How it showed.** A ciphertext of 100 KB neither decrypted nor rewrapped after the move, whose guide ends with deleting the key in Vault.

**Cause.** The limit on what Kedge encrypts also held for what it opens.

**Fix.** It opens up to 1,000,000 bytes, which fits in one answer. The limit is on the plaintext, since a rewrap adds 12 bytes, and its result must open too.

**What did not work.** The test first had Vault encrypt that much. Vault 2.0 refuses a JSON string that long by default, so the test makes the ciphertext itself.

**Cost.** No format. A Vault without that limit can hold larger ones, which an import can't see. The guide says to decrypt those first.

**Test.** `test_a_large_ciphertext_from_elsewhere_opens_also_after_a_rewrap` in `python/tests/test_key_import.py`.
