# `rollback` overlooked an import that had old dates

**Found by** the [model of a secret](../secret-lives.md), which a model wrote. It was 13 of its last 16 differences.

**How it showed.** After `import --history`, a rollback to a time before the import exited with 0. It left the secret, or put back a version that had been current only in Vault.

**Cause.** A node's timeline dated a put by its revision, and a new secret's import keeps Vault's dates. So the import seemed to lie before the time asked for.

**Fix.** Each audit record in a block now has its own write's date, and the timeline dates an import by that. It also lists an import whose newest version can't be read.
If Vault had the secret at the time, the command leaves it alone, names the import's time, and exits with 3.

**What was rejected.** The model wanted the secret hidden, since it was not here then. An earlier tester had called just that a bug: an operator takes a date from `kedge history`, and every other imported secret under the prefix goes.
Only a refusal is true for both. Telling an import by its block's date failed too: an ordinary write in a block that spans two seconds looks the same.

**Cost.** A rollback no longer reaches Vault's part of a history; `kedge get --version` does. Each node decodes all of a block's audit records once more. No format changes. A node of 0.5.0 still answers as before.

**Test.** `test_a_rollback_names_a_history_that_was_imported_since` in `python/tests/test_secret_lives.py`.
