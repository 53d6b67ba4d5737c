# Patches crowded each other out, and a refused encryption made a key

**Found by** model testers of the connectors and of the clients.

**How it showed.** Of 200 patches of one secret at once, many got 429, where Vault takes all. An encryption with `key_version` 2
under a new name got 400, and had made the key.

**Cause.** Each patch reads and then writes on a condition, and gave up after 16 tries. A missing key was made before the version
was looked at.

**Fix.** An agent's patches of one secret take turns. No key is made for a version that a new key lacks.

**Cost.** None. Patches through very many agents at once can still get 429, with nothing changed.

**Test.** `test_many_patches_of_one_secret_at_once_all_apply`, and `the_agent_makes_no_key_for_a_refused_encryption` in
`crates/kedge/tests/truth.rs`.
