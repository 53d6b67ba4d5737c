# Logins lost their request id

**Found by** a model that tested Vault's port. A login and a refused token had their id neither in the answer nor in the trail.

**Cause.** Only a holder's requests were traced, and strangers' records were written with an empty id.

**Fix.** Both go through one function, and a stranger's record takes the running request's id.

**Cost.** None. **Test.** `test_a_login_and_a_refused_token_keep_their_request_id`.
