# One name froze a whole rendered folder

**Found by** a model, reading the manual.

**How it showed.** Beside `a` and `a/b`, or a name with a very long part, no file changed any more, so replaced and deleted secrets stayed.

**Cause.** One bad name failed the whole render.

**Fix.** That secret is left out, and the rest are installed. The agent logs why and is not ready, and `--once` fails after its work. Of `a` and `a/b`, the one that has a file keeps it.
The first fix did not render again when a file that was in the way had gone, as the next model tester found.

**Cost.** A folder can lack one secret of a write of several, while the agent is not ready.

**Test.** `test_a_name_that_cannot_be_a_file_holds_back_nothing_and_is_reported` in `python/tests/test_rendering.py`.
