# A write of several secrets refused `X-Vault-Token`

**Found by** a model, as a tester of the clients.

**How it showed.** `POST /v1/write` with the token in that header got Vault's 400.

**Cause.** The agent's list of Kedge's own paths lacked `write`.

**Fix.** It has it.

**Cost.** None.

**Test.** `test_a_write_of_several_takes_the_token_as_vaults_clients_send_it` in `python/tests/test_last_page.py`.
