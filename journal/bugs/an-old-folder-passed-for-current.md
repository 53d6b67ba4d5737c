# An earlier render passed for current

**Found by** a model, as a tester of the clients.

**How it showed.** A deploy was rolled back, so the folder's path led to an earlier render. A replaced password and a deleted token stayed, and `/readyz` said 200.

**Cause.** The agent checked only that its names existed. If one was missing it rendered again, but took that for a repair, of which no service is told.

**Fix.** Each second it reads where `..data` leads. A version's name has a hash of its secrets' names and versions, and one with another hash is replaced as a change. A render resolves its path once, so it can't end in another folder than it began in.

**Not chosen.** Replacing every version but its own would make an agent undo what another's `--on-change` did to the files. A hash of the values would let whoever can list the folder guess them.

**Cost.** One `readlink` a second. Two agents that see different secrets under one prefix, and share a folder, now keep replacing each other's files.

**Test.** `test_an_earlier_render_that_comes_back_is_replaced_and_the_service_told` in `python/tests/test_rendering.py`.
