# A client went back to its former app

**Found by** a model, as a tester of the clients.

**How it showed.** An agent had answered as its new certificate's app, and that node paused. A derive then gave the former app's key, and a put overwrote the former app's secret.

**Cause.** The old certificate's links only ranked lower, and closed at a later upkeep. The client had no app of its own: it noted that of each answer. Nothing kept a write's attempts or a read's pages in one app either, in Rust or in Python.

**Fix.** The pool has one app, and only that app's links serve. It moves once another app's link works, and sends nothing more on the former's. A write goes only to a link that has named its app, and one that has been sent makes no attempt after the move.
`for_one_app` does the same for a read's pages, a command and a request to the agent.

Plain clients get the app in `Kedge-App`, and Python sends it back with later pages and with the repeats of a write in doubt. If no answer has named its app yet, it repeats no such write under a new certificate.

**Not chosen.** Closing the old links as soon as the certificate changes would end a client whose new one is refused.

**The first fix made a new bug,** which the next model tester found. It closed the former links at once, and ended their writes as unknown. Callers repeat such a write, so with no fault six puts applied in both apps.
Those links now stay until their writes have outcomes.

**Cost.** A write on a new link waits for the node's first frame.
Still open: if a Python client's first request is a write, it gets 504 or no answer, and a mapping or its agent's certificate changes within its time-out, the repeat applies in the new app. So does one by Vault's or AWS's clients, which name no app.

**Test.** `crates/client/tests/changes.rs`, and the tests that use `mover` in `python/tests/test_whole_calls.py`.
