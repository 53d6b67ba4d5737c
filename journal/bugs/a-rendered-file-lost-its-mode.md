# A rendered file lost its stricter mode

**Found by** a model, as a tester of the clients.

**How it showed.** A key that its service had made 0600 went back to 0640 when another secret changed.

**Cause.** Only files with exactly 0640 were kept as links.

**Fix.** Any file whose mode is no wider is kept.

**Cost.** None.

**Test.** `only_the_files_that_differ_are_written_anew` in `crates/agent/src/volume.rs`.
