# The agent refused spellings that Vault takes

**Found by** a model tester, who sent both the same requests.

**How it showed.** Each got 400 with a clear message, but a program that keeps its client can't act on one. Reading a listing's folder got 400 too, where clients expect 404.

**Cause.** The agent took what Go's and Python's clients write, and refused the rest so as to drop nothing that limits or binds.

**Fix.** Each was tried at Vault 2.0.1, and is taken if its meaning is plain:

| Spelling | Now |
|---|---|
| `[]` for a map; `""` for a number or a flag; `0`, `"1"`, `"t"` for a flag | As in Vault. So `"cas": ""` means 0, and only creates |
| `X-Vault-Wrap-TTL: 0`; the namespace `/` or `root/`; `Content-Encoding: UTF-8` | They ask for nothing, and are passed over |
| A form | As in Vault, by the decoder of queries. A bare word is still refused: Vault stores `curl -d hunter2` as a field's name |
| Unknown parameters, and `?version=` in KV version 1 | A read passes over them. KV version 2 warns of them, since a misspelt `version` gives the newest value. A write still refuses any query: Vault's `DELETE ...?version=3` deletes the newest |
| A name that ends in a slash, or is too long to exist | 404. As in Vault, a read of metadata passes over the slash. `a//b` and `..` get 400 at both |
| `export/public-key` | Served. A read of the key shows the same |
| `revoke-self` | Still refused, since all callers share the agent's token |
| `capabilities-self` | Still refused, now with the name of `kedge app can`. No node tells a client its rights. Answering "all" would be wrong for any role, and trying the request can't test a write |

**Test.** `python/tests/test_vault_clients.py`, against the real Vault.

**Two differences that a tester found.** A form's last value lost its trailing white space, since the body was trimmed to tell JSON from a form. And `"010"` was 10, where Vault has 8: it is now refused.
