# Transit took three fields in another sense than Vault

**Found by** a model's [comparison with Vault](../key-lives.md), which had been told to allow them.

**How it showed.** The agent took `padding_scheme` for AES, and `sha2-512` for Ed25519. Its `rewrap` heeded `associated_data`.

**Cause.** They were read without a look at the key or the operation. Vault's source refuses only that one hash, which it keeps for Ed25519ph.

**Fix.** The first two are refused by name. So is a rewrap that Vault would do only because it passes over the field.

**What failed.** Refusing `associated_data` in every rewrap broke an older test. Vault can't rewrap such a ciphertext at all, and programs of 0.5.0 do.

**Cost.** A read of the key for a request that names a padding.

**Test.** `test_transit_means_what_it_does_in_vault`, which now sends all three.
