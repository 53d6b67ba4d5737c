# Transit bound associated data where Vault does not

**Found by** two models, one of them with a real Vault beside the agent.

**How it showed.** `encrypt` with an RSA key, and `datakey`, took `associated_data`. Vault could not open the first. The second did not open without that field, as it does in Vault.

**Cause.** The agent passed the field on for every operation and kind. Vault refuses it for RSA, and passes over it for a data key.

**Fix.** Both are refused by name. `decrypt` and `rewrap` still take it, so what was made that way opens.

**Cost.** A service that sent it must stop. A ciphertext with associated data that is just as long as RSA's takes one more read.

**Test.** `test_a_key_from_vault_works_on_both_sides` and `test_a_data_key_takes_no_associated_data`.
