# A later backup of a key retired nothing

**Found by** a model, while it fixed other bugs in keys.

**How it showed.** `restore --key` of a backup that had retired a version, and added none, left that version in use and said nothing.

**Cause.** An earlier fix kept a repeat from retiring what had been brought back since. It took a backup for newer only if that had a new version.

**Fix.** A backup also counts as newer if its key's last change has a higher version than the last change here. Otherwise the command says which versions stay in use, and how to retire them.

**Cost.** One more read.

**Test.** `a_later_backup_with_no_new_version_retires_once` in `crates/kedge/tests/key_restores.rs`.
