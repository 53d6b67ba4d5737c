# The restore of 0.5.0 disabled a live key at new nodes

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** Its `restore --key` of a key that still existed disabled it, and retired versions in use. Old nodes had refused it.

**Cause.** [A key now matches its own backup](a-key-did-not-match-its-own-backup.md), and after a match the old command applies every setting.

**Fix.** A version that was made here matches only a copy without a date. The old command dates each one.

**Cost.** None.

**Test.** `the_old_command_restores_nothing_onto_a_key_that_was_made_here` in `kedge/tests/key_upgrades.rs`.
