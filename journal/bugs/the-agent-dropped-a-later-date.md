# The agent dropped a write's date if that was ahead

**Found by** a model, as a tester of the clients.

**How it showed.** Dated an hour ahead, a put with a `ttl` got 200 through the agent, and 503 at a node.

**Cause.** The library sent the earlier of the caller's date and its own clock, a rule from before dates had a veto.

**Fix.** It sends the caller's date.

**Cost.** None.

**Test.** `test_a_date_that_is_ahead_vetoes_a_lifetime` in `python/tests/test_whole_calls.py`.
