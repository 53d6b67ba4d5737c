# A key's use of a context followed its last import

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** A key from Vault had been rotated before the raise, and bound its context. After a repeated import and a rotation, any context opened new data. And a key whose import was not repeated began to bind its context at format 6.

**Cause.** [The note in the record](a-rewrap-changed-what-opens.md) was set by any import at format 6, and by nothing else.

**Fix.** A rotation goes by the newest version. Only a version that is added sets the note. If the newest was imported and there is no note, the sequencer reads its material.

**What did not work.** A scheduled rotation had no way to wait for a value on disk. It now asks for the read, and a later sweep tries again.

**Cost.** An imported key's first rotation may wait for one read, whose result stays in the sequencer's memory. If that material is lost, the new version binds its context.

**Test.** `after_the_raise_a_rotation_treats_a_context_as_the_newest_version_does` in `kedge/tests/key_upgrades.rs`.
