# One wrong bit made a replica's log count as empty

**Found by** a model, as a tester of the disks.

**How it showed.** After a power cut beside one lost folder, the registry did not start, since a digit of another replica's note was wrong.

**Cause.** The note was bare digits, so damage could put it ahead of a sound log.

**Fix.** The note has the rank twice, and the lower counts.

**Not chosen.** A checksum. 0.5.0 rewrites only the first line, so after a rollback and an upgrade a sound note would have counted for nothing. A stale second copy still gives a lower bound.

**Cost.** At the first start after such a return from 0.5.0, the note is only as new as this release last left it.

**Test.** `no_wrong_bit_puts_a_note_ahead_and_one_copy_is_enough` in `crates/server/src/replica/note.rs`.
