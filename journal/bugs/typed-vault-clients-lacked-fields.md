# Vault clients with strict types could not log in

**Found by** a model tester, with the Rust crate `vaultrs` 0.8.0. It passed 29 of 36 steps at the agent, and 35 at Vault 2.0.1.

**How it showed.** Logins, new tokens, the health check and the list of mounts failed with "missing field".

**Cause.** A login's answer had no envelope, and the others had only the fields that `hvac` and Vault's own command read. [One answer](token-lookup-lacked-fields.md) had been mended in that way before, but not the kind.

**Fix.** Every answer goes through one envelope, and tokens, mounts, health, the seal and the leader have all of Vault's fields. Under `sys/mounts` the data is repeated beside the envelope, as in Vault.
What has no meaning here is empty, such as an accessor.

**Left out.** `created_by`, `deleted_by` and `last_updated_by` in a secret's metadata. They are newer than the release that the agent names, and `vaultrs` does not read them.

**Test.** `python/tests/test_vault_clients.py` sends each request to the real Vault too, and compares the fields and their types at every depth. So a field that a later Vault adds shows up there. `vaultrs`' types were read, and the crate was not run again.
