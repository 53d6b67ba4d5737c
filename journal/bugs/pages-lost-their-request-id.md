# Python's later pages lost their request's id

**Found by** a model, as a tester of the clients.

**How it showed.** Only 1,000 of a read's 2,500 audit records had its id.

**Cause.** The id is in a context variable, which a pool's threads don't inherit.

**Fix.** Each page runs in a copy of the caller's context.

**Cost.** None.

**Test.** `test_every_page_of_a_read_has_its_request_id` in `python/tests/test_whole_calls.py`.
