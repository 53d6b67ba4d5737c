# KV version 1 differed from Vault's in three answers

A model found these, as a tester, beside a real Vault.

| Symptom | Cause | Fix |
|---|---|---|
| A field `lease`, or `ttl` of 0, gave a lease of 32 days | Only a `ttl` above 0 was read | `ttl`, or else `lease`, as in Vault's source |
| A list had a secret that `rollback` had hidden | It was version 2's list, which has deleted secrets | It is Kedge's own list |
| `?list=TRUE` read the secret of that name | Three of Go's six words for true were known | All six are |

It costs nothing. The test is `test_version_1_gives_leases_and_lists_as_vault_does`.
