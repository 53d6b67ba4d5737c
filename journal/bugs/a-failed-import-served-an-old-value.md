# A failed import left an old value current

**Found by** a model, as a tester. The manual had admitted it of an interrupted import.

**How it showed.** An `import --history` met the quota, and every reader then got version 10 of 25.

**Cause.** A long history takes several writes, oldest first, and reads passed over the mark of an unfinished one.

**Fix.** The sequencer stores an unfinished import's values as hidden, and its last write opens them. The command takes such values for its own when it goes on, since it can't read them.
An import is now one change to watchers, so `rollback` gets what came before from that write's earlier effects, and goes by the history for a new secret's old dates.

**Not taken.** Having the command hide and undelete by itself. Each of those is a dated change, by which `rollback` would have hidden the secret.

**Cost.** A secret that `--overwrite` gives over 10 versions, or 192 KiB, can't be read between those writes, nor after a failure until the command is repeated.

**Tests.** `test_a_failed_import_shows_nothing_until_it_is_repeated` and `test_a_rollback_goes_by_an_imported_history` in `python/tests/test_mounts.py`.
