# An import filled a destroyed secret that was made here

**Found by** the [model of a secret](../secret-lives.md), which a model wrote.

**How it showed.** `import --history --overwrite` wrote into a secret that was made here, if all its values were destroyed.

**Cause.** A destroyed version passed for a copy, since nothing was left to compare.

**Fix.** With an import's note, only the versions up to its number are copies. With no note and no value, the secret is a conflict.

**Cost.** So is one that 0.5.0 imported with no value, once Vault has changed it. Delete it here, and import again.

**Test.** `test_an_import_leaves_a_destroyed_secret_of_the_same_second` in `python/tests/test_secret_lives.py`.
