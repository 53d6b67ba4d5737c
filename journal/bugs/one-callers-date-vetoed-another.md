# One caller's wrong date got others' patches refused

**Found by** a model, as a tester of the clients.

**How it showed.** Beside a caller whose `Date` was an hour ahead, 94 of 150 undated patches of the same secret were told that their clock was wrong.

**Cause.** Patches of one secret wait in a line, and any 503 of the one ahead was passed on to the rest as an outage.

**Fix.** A veto is not passed on.

**Cost.** None.

**Test.** `one_callers_veto_is_not_passed_on_as_an_outage` in `crates/agent/src/backend.rs`.
