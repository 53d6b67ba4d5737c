# One rate's 429 stopped all of Python's requests

**Found by** a model tester of the clients and connectors.

**How it showed.** After one refused read, `derive` waited 29 s or raised `Unavailable` without asking.

**Cause.** `Retry-After` was kept for the whole server, though an app has separate rates. With an agent there is one server.

**Fix.** The wait is kept for each kind of request. The recipe for other plain clients gave the same advice, and is mended.

**Cost.** None.

**Test.** `test_one_rate_does_not_stop_the_others` in `python/tests/test_transport.py`.
