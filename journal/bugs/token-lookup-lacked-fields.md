# The agent described a token with too few fields

**Found by** a model tester, from the source of External Secrets.

**How it showed.** `auth/token/lookup-self` had no `expire_time`. External Secrets takes such a token for invalid, even though Vault gives `null` there for one that never ends.

**Cause.** The answer had only the fields that the clients tested so far had needed.

**Fix.** It has every field that Vault gives. The agent keeps nothing about a token, so `creation_time` and `issue_time` are the present.

**Test.** `test_a_token_is_described_with_all_of_vaults_fields` in `python/tests/test_limits.py` compares the fields and their types with the real Vault's. External Secrets itself was not run.
