# A key's change ignored `If-Match`

**Found by** a model tester of the clients.

**How it showed.** A rotation with a false condition got 200.

**Cause.** The route never looked at the header, so the refusal of conditions on keys was not reached.

**Fix.** The route refuses both headers.

**Cost.** None.

**Test.** `an_order_is_not_called_unavailable_for_what_follows_it` in `crates/kedge/tests/jobs.rs`.
