# Python's watch needed the right to list, and a long read failed after `main`

**Found by** a model tester of the clients.

**How it showed.** A role with only `--watch` got `Forbidden`. A read of over 1,000 secrets raised `RuntimeError` in a thread that
outlived the main one.

**Cause.** A watch learnt its starting version from a listing. Pages were guessed in a thread pool, which Python refuses to use
while it exits.

**Fix.** The version comes from a watch's own first event. Without a pool, pages are read one by one.

**Cost.** None.

**Test.** `test_a_watch_from_now_needs_no_listing` and `test_pages_go_one_by_one_once_python_starts_no_pool` in
`python/tests/test_transport.py`.

**The first fix gave up too soon,** as a model tester showed. The first watch waited 6 s for each silent node, within a time-out
of 10 s. It now leaves one after 1 s, as a request does.
