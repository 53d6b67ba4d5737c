# A history that 0.5.0's command had imported was called a conflict

**Found by** a model, while it fixed the import of twins.

**How it showed.** The command of 0.5.0 imported a secret into an upgraded cluster, and Vault then destroyed its newest version. `import --history --overwrite` exited with 4, and the value was still served.

**Cause.** That command leaves no note. Its copies are known by a last effect that follows the newest version's, which a put lacks. A sequencer of 0.5.0 made one, and the new one did not.

**Fix.** It makes one for every import without a note.

**Cost.** One more effect for each such write.

**Test.** `a_copy_by_the_old_command_at_a_new_sequencer_is_known_as_one` in `kedge/tests/old_imports.rs`.
