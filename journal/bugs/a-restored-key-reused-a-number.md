# A restored key gave a lost version's number to another seed

**Found by** a model, as a tester.

**How it showed.** A key was backed up, rotated, destroyed, restored with `restore --key` and rotated again. Version 2 then gave another HMAC, and the genuine one got `valid: false`.

**Cause.** The version after an imported one leapt only if the cluster itself had leapt. But a key has a history of its own, which can go on after the copy was taken: here, or in Vault.

**Fix.** The version after an imported one always leaps. An import also takes any number that a rotation can give. It refused those above 2^30, which a cluster can reach after a few restores.

**What did not work.** Leaping only after a restore was considered. The sequencer can't tell a restored RSA key from Vault's, and a rotation in Vault collides in the same way.

**Cost.** No format. An imported key's next version is never its newest plus one, which two tests had asserted. A sequencer of 0.5.0 keeps the old rule.

**Test.** `only_the_first_rotation_after_an_import_leaps` in `node/tests/rules/imports.rs`.
