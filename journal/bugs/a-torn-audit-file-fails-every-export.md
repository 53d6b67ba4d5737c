# A torn audit file fails every export

**Open.** Found by a model tester of the tools' fixes.

**How it shows.** A power loss leaves zeros at the end of an audit file, or a bit is bad in an ended boot's last batch. Each later `audit export --cursor`
prints every new record, then the same gap, and exits with 1. Damage in the middle of a file is reported once.

**Cause.** A node sends all that follows the last good batch that the reader has, and the cursor remembers only the cuts that it has reported.

**Not attempted.** The cursor could note, for each chain, the place of the damage that it has reported. Passing over any damage behind a chain's
known end would be shorter, but would hide an alteration that nobody has seen yet.

**Test.** `known_issue_a_torn_end_of_an_audit_file_fails_every_later_export` in `crates/kedge/tests/export.rs`.
