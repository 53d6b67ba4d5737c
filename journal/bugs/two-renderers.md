# Two renderers left a folder with some of its secrets

**Found by** a model tester of the clients.

**How it showed.** Two `agent --once` runs overlapped, and most files were missing after both exited with 0.

**Cause.** The run that ended first cleared away the other's half-written version, and the other published the rest.

**Fix.** A renderer locks the folder, from before its read until it has installed. A lock around the files alone would let an
older read replace a newer.

**Cost.** A second renderer waits.

**Test.** `a_folder_has_one_renderer_at_a_time` in `crates/agent/src/volume.rs`.
