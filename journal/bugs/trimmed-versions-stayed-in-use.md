# Versions that Vault had trimmed stayed in use without a word

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** Vault retired and trimmed a version. The next import exited with 0, and the version still decrypted here.

**Cause.** An import retires only the versions that it lists.

**Fix.** The command and the agent then fail, and name the command that retires them.

**What did not work.** Dropped on paper: sending `Retire`, which could undo another client's retirement, and retiring in the sequencer, which can't tell a trimmed source from a later part of an import.

**Cost.** One more read, and one step for the user.

**Test.** `test_an_import_says_that_trimmed_versions_are_in_use` in `python/tests/test_key_import.py`.
