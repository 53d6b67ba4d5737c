# A late `transit/restore` retired versions again

**Found by** a model, as a tester of [the fix for abandoned attempts](an-abandoned-attempt-undid-later-calls.md).

**How it showed.** A restore got 504, and applied after a later `min_decryption_version`.

**Cause.** The library made an import's writes, so the agent knew none of their nonces, and could not end one that was in doubt.

**Fix.** The library's import takes a function that sends each write, and the agent passes its own. The agent has no other way to write any more.

**Cost.** None.

**Tests.** `a_write_in_doubt_never_applies_after_the_agents_next_to_that_name` now holds an import back, and `test_transits_restore_takes_the_way_of_all_writes` fails without the fix. No test holds a real restore in a network.
