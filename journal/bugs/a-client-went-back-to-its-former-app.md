# A client went back to its former app

**Found by** a model, as a tester of the clients.

**How it showed.** An agent had answered as its new certificate's app, and that node paused. A derive then gave the former app's key, and a put overwrote the former app's secret.

**Cause.** The old certificate's links only ranked lower, and closed at a later upkeep. The client had no app of its own: it noted that of each answer. Nothing kept a write's attempts or a read's pages in one app either, in Rust or in Python.

**Fix.** The pool has one app, and only that app's links serve. It moves once another app's link works, and closes the former's at that moment. A write goes only to a link that has named its app, and one that has been sent ends at the move.
`for_one_app` does the same for a read's pages, a command and a request to the agent.

Plain clients get the app in `Kedge-App`, and Python sends it back with later pages and with the repeats of a write in doubt. If no answer has named its app yet, it repeats no such write under a new certificate.

**Not chosen.** Closing the old links as soon as the certificate changes would end a client whose new one is refused.

**Cost.** A write on a new link waits for the node's first frame. Writes that are under way at a change of app end as unknown.
Still open: if a Python client's first request is a write, its answer is lost, and a mapping or its agent's certificate changes within its time-out, the repeat applies in the new app.

**Test.** `crates/client/tests/changes.rs`, and the tests that use `mover` in `python/tests/test_whole_calls.py`.
