# A token that was asked for with limits had every right, for ever

**Found by** a model tester of the clients.

**How it showed.** `vault write auth/token/create policies=readonly`, `num_uses=1` and a login with `-wrap-ttl` each gave the
agent's own token in the clear.

**Cause.** The agent looked for a list of policies and a number of uses, and Vault's command sends both as text. A `ttl` was
dropped on purpose. Logins were answered before the headers were checked.

**Fix.** The rule is turned round: any field that is set, and is not known to be harmless, is refused. A child with a `ttl` really
ends. It is its end and a keyed hash of that, so the agent keeps no list and a restart loses none. Logins get the same check of
headers.

**Not taken.** Refusing a `ttl` too. OpenTofu's provider asks for one at every run.

**Cost.** A child that was used past its `ttl` now gets 403. None can be renewed.

**Test.** The first three tests of `python/tests/test_limits.py`.

**The first fix let a child's watch run on,** as a model tester showed. It now ends with the token.
