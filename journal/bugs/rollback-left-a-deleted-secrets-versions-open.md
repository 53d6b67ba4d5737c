# `rollback` left the versions of a deleted secret open

**Found by** a model, as a tester, from reading.

**How it showed.** After `DeleteSecret` and `RestoreSecret`, a rollback to a time between them hid the newest version and exited with 0. The older passwords could still be read.

**Cause.** The command had one way to hide, which was Vault's delete of the newest version.

**Fix.** If the secret's note has a `DeleteSecret` that may have stood at the time, the command deletes the whole secret as that does. The note does not say when one was undone, so in doubt it hides more. `RestoreSecret` undoes it.
A reviewing model showed that this took Vault's delete for one. A version that is still hidden above readable ones now rules that out. If it was undeleted since, that guess failed too, so [blocks now record it](rollback-guessed-which-versions-were-deleted.md).

**Cost.** A batch's part has a new kind in format 6. Below that it is a write of its own.

**Test.** `test_a_rollback_to_when_delete_secret_stood_hides_every_version` in `python/tests/test_putting_back.py`.
