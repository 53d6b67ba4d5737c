# The `rollback` of 0.5.0 failed at new servers

**Found by** two models, as testers. Earlier fixes had caused it.

**How it showed.** For a kept delete of a rotated secret, it exited with 0 and left `AWSPENDING` deleted. Or it exited with 4 at every run, and the secret stayed deleted.

**Cause.** It undeletes the wanted version, and then puts it anew if there is no current value. An undelete had come to open only that version, and its copies, one of which was the newest.

**Fix.** The sequencer knows a rollback's undelete by its idempotency key. It opens what format 6's restore does, but not a copy on top.

**Cost.** A rule for a command's writes in the sequencer, until no served format lacks restores.

**Test.** `a_rollbacks_undelete_opens_the_earlier_versions_and_not_the_newest_copy` in `crates/node/tests/rules/lifetimes/restores.rs`.
