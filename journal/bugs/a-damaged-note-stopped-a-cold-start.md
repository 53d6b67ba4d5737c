# One wrong bit made a replica's log count as empty

**Found by** a model, as a tester of the disks.

**How it showed.** After a power cut beside one lost folder, the registry did not start, since a digit of another replica's note was wrong.

**Cause.** The note was bare digits, so damage could put it ahead of a sound log.

**Fix.** The note has the rank twice on one line, and the lower counts.

**Not chosen.** A checksum. 0.5.0 rewrites only the first line, so after a rollback and an upgrade a sound note would have counted for nothing.

**Tried first.** A line for each copy. A model, as a tester, showed a stale read: after a return from 0.5.0, the stale second copy let old logs pass. Now 0.5.0's newline cuts that copy off.

**Cost.** Nothing.

**Test.** `no_wrong_bit_puts_a_note_ahead_and_an_earlier_releases_word_counts` in `crates/server/src/replica/note.rs`.
