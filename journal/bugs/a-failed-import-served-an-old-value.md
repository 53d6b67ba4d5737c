# A failed import left an old value current

**Found by** a model, as a tester. The manual had admitted it of an interrupted import.

**How it showed.** An `import --history` met the quota, and every reader then got version 10 of 25.

**Cause.** A long history takes several writes, oldest first, and reads passed over the mark of an unfinished one.

**Fix.** The sequencer stores an unfinished import's values as hidden, and its last write opens them. The command takes such values for its own when it goes on, since it can't read them.
An import is now one change to watchers, so `rollback` gets what came before from that write's earlier effects, and goes by the history for a new secret's old dates.

**Not taken.** Having the command hide and undelete by itself. Each of those is a dated change, by which `rollback` would have hidden the secret.

**What failed.** That alone hid a live secret while `--overwrite` gave it over 10 versions, and for good if a write was refused. A model found this as the fix's tester.
Such a secret now gets one write, which may have 100 values and 1 MiB. Writing the newest first and filling in the rest was dropped, since dates and versions would then not rise with the numbers.
The same tester finished an import under a sequencer of 0.5.0, which does not open the hidden values. The command now looks afterwards, and undeletes what is left.

**Cost.** A live secret with more than that to add is a conflict, and must be deleted here first.

**Tests.** `crates/kedge/tests/old_imports.rs`; `test_a_later_import_never_hides_a_secret`, `test_a_failed_import_shows_nothing_until_it_is_repeated` and `test_a_rollback_hides_an_import_only_if_vault_did_not_have_it_then` in `python/tests/test_mounts.py`.
