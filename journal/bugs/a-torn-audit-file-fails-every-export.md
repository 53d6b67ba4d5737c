# A torn audit file failed every export

**Found by** a model tester of the tools' fixes, and shown on processes by another.

**How it showed.** A power loss leaves zeros at the end of an audit file, or a bit is bad in an ended boot's last batch. Each later `audit export --cursor`
printed every new record, then the same gap, and exited with 1. Damage in the middle of a file was reported once.

**Cause.** A node sends all that follows the last good batch that the reader has, and the cursor remembered only the cuts that it had reported.

**Fix.** The cursor notes, for each chain, after how many batches it ends in damage that has been reported. The gap also names only the file now:
its folder and offset were those of a temporary copy of the fetched part, which is also why no offset could mark the place.

**Not taken.** Passing over any damage behind a chain's known end, which would hide an alteration that nobody has seen yet.

**Cost.** More damage at the same place is not reported again. Records that it takes still are, as cut off or missing. Release 0.3.0 refuses a cursor with such a note.

**Test.** `a_torn_end_of_an_audit_file_is_reported_once` in `crates/kedge/tests/export.rs`.
