# A key did not match its own backup

**Found by** a model, as a tester.

**How it showed.** `restore --key` onto the same, untouched key called it another key, and exited with 4.

**Cause.** A restore sends a seed wrapped as material. The sequencer compared the whole hash of that with the short hash of the bare seed.

**Fix.** It compares both forms, by as much of the hash as the record keeps.

**What did not work.** The first fix also let new versions follow such a match. The short hash has 32 bits, so whoever may manage a key could have matched it by trying, and added a version that they know. So a later backup still adds nothing to a key whose newest version was made here. `--as` restores it beside that one.

**Cost.** None.

**Test.** `a_restore_leaves_a_key_that_is_there_as_it_is` in `kedge/tests/key_restores.rs`.
