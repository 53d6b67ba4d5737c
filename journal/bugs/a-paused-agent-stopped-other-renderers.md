# A paused agent stopped the other renderers of its folder

**Found by** a model, as a tester of the clients.

**How it showed.** An agent was paused during a render. A second kept the old password, and `--once` never ended.

**Cause.** The lock was held across the read, so that [no older read replaces a newer](two-renderers.md), and was awaited with no limit.

**Fix.** A renderer reads without the lock, and reads again if the folder's version has changed meanwhile. After two such losses it keeps the lock, so that it ends. `--once` gives up after 20 s, and says why.
At first a render that found equal files left no trace, and the next model tester had a slower one install a value that had been taken back. Now new versions of the secrets always make a new version of the folder.

**Not chosen.** Breaking the lock: the paused agent would wake up and install its older files.

**Cost.** An agent that is paused while it writes the files still holds the others up. They are not ready meanwhile. Where agents share a folder, a write of an equal value can notify a service.

**Test.** `test_a_single_render_does_not_wait_for_ever_for_its_turn` in `python/tests/test_rendering.py`.
