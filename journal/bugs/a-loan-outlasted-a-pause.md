# A borrowed read was answered after a long pause

**Found by** the simulator's ordinary seed 12137, as a breach of P4.

**How it showed.** A node was paused for 11 s, just as a peer's answer to a borrowed read reached it. On waking it refused everything else, and gave that answer to its client.
The value was not wrong, since both nodes had made their quorum checks after the request began. But a node promises to answer nothing 8 s after its last check.

**Cause.** A read of the node's own state asks for the node's standing at its end. A borrowed one asked only at its start.

**Fix.** A node reviews its standing when a loan comes, and drops the loan if it no longer serves. The read is then refused at its deadline.

**Cost.** One more review for each borrowed read. Not timed.

**Test.** `a_node_that_was_paused_for_long_gives_out_no_loan` in `node/tests/rules/loans.rs`.
