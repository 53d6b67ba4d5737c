# One table of retry scenarios for both clients

**Problem.** The Rust library and the Python package each implement retries, fail-over and watches, and a design review found that they had drifted.
Two model-written cases showed it: told to wait 30 s, a Python watch asked 40 times in 10 s, and `timeout=0.5` blocked for 6 s at a frozen agent.

| Option | Verdict |
|---|---|
| Python calls the Rust library | One implementation, but the package would need a compiled wheel for each platform. The agent already offers that |
| Mend the two bugs | Python's watch would keep a retry loop of its own, which is how it drifted |
| One data file of scenarios, which both test suites run | Chosen, with one retry loop in Python |

**The table** is `testing/retries.toml`. A scenario lists what each attempt gets, at whichever of two nodes, so it does not depend on which node a client picks.
It bounds the result, its reason, the attempts and the time. The bounds are ranges where the library may hedge.

**What it showed.** Python as released failed 10 of the 28 scenarios.

| Drift | Client | Fix |
|---|---|---|
| A watch ignored `Retry-After` and the retry budget | Python | A stream is opened by the loop that requests use |
| A watch asked again each second, whatever wait was named | Rust | It sleeps for the error's wait. I had expected only Python to be wrong |
| An attempt had its own 1 to 6 s, whatever was left of the time-out | Python | Each has a deadline |
| An error lost its reason at the time-out, and a clock's veto was retried to the end | Both | The reason is kept, and a veto is final |

**The whole kind of overrun.** A socket's time-out starts anew with each byte, so a deadline at the start of an attempt was not enough: an answer that trickled in outlasted it.
Each read now gets what is left. A request also used to run an overdue login itself, for up to 30 s. It now waits for a thread that does.
An attempt always gets 100 ms, since a shorter one would only put a write in doubt. `timeout=0` used to mean one attempt, and still does.

**Left as it is.** After two overloaded nodes the library returns `Overloaded`, while Python waits if its time-out allows. The table records that difference.
Python can't bound a name's look-up, and gives a connection's TCP and TLS handshakes the remaining time each.

**Tests.** `crates/client/tests/retries.rs` and `python/tests/test_retries.py`.
