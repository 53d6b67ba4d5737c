# A date that could not be read lost its veto

**Found by** a model, as a tester of the clients.

**How it showed.** With the servers' clocks ahead, a client that wrote its `Date` with `UTC`, as Go does, got 404 for a live lock and took it.

**Cause.** A `Date` that could not be read counted as none. An earlier fix had added forms, and kept that rule.

**Fix.** Such a date gets 400, at a node and at the agent. So do two dates, one before 1970 or after 2106, and at the agent a bad `Kedge-Time`. Go's form is read.

**Cost.** A program that sends a malformed `Date` must mend it.

**Test.** `test_a_date_that_cannot_be_read_is_refused` in `python/tests/test_whole_calls.py`.
