# An order with no basis never went stale

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** A hostile admin drafted a restoration with no basis, got one signature, and used it after a later revocation.

**Cause.** The basis was optional, for older formats, and the drafter chose. He also chose the order's place in the log, which could be in the future.

**Fix.** From format 3 a replica refuses an order without a basis, if it needs several signatures and rests on something that can change. A signer who
is not the last asks the registry, and refuses an order whose basis, era or place is not the present one.

**Cost.** A proposal from before the raise to format 3 must be made again.

**Test.** `trust::an_order_that_names_no_basis_undoes_no_revocation`, and `withdrawn_and_replayed` in `kedge/tests/custody.rs`.
