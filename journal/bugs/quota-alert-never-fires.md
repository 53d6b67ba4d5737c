# The quota's alert never fired for library clients

**Found by** a model tester of the operator's tools.

**How it showed.** An app at its quota wrote through the command, and `kedge_requests_total` counted each refusal as `ok`.

**Cause.** A library's write is answered with the sequencer's outcome, and every such reply was counted as a success.

**Fix.** It is counted by the outcome's code.

**Cost.** None.

**Test.** `a_librarys_refused_write_is_counted_as_refused` in `crates/kedge/tests/jobs.rs`.
