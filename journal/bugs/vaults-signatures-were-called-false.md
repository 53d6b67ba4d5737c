# Transit heeded fields that Vault passes over

**Found by** a model, as a tester.

**How it showed.** A service that had always sent `algorithm` to `sign`, or `hash_algorithm` to `hmac`, got `valid: false` for Vault's signatures after the move, and other HMACs. An item's `key_version` in a batch did the same.

**Cause.** One parser served all endpoints, and took either field. Vault's source shows that `hmac` reads only `algorithm`, a signature only `hash_algorithm`, whose default hides the other, and an HMAC's check both. An RSA encryption reads neither.

**Fix.** Such a field is refused by name, if it would change the result.

**What did not work.** Passing over it, as Vault does, was the first plan. But a service that sent it to 0.5.0 has stored proofs with the other hash, and would then have been told that those are false.

**Cost.** Such a service must drop or rename the field.

**Test.** `test_a_field_that_vault_passes_over_changes_no_proof` in `python/tests/test_key_import.py`, beside a real Vault.
