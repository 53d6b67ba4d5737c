# A reused epoch passed for a witnessed order

**Found by** disaster seed 33000793 with witnesses, one of 1,000, on a161e500.

**How it showed.** The replicas had gone back, and a key node objected. An admin revoked a client, which the witnesses noted, so it was done. Then every disk went back to before that order. A plain `recover` ended without it, and showed no loss.

**Cause.** The recovery took the witnesses' last order for kept if its own log had reached that epoch on a branch on probation. But a log that is in dispute begins no new branch when it restarts. The nodes' new boots counted its epochs up again, past the lost order's. So it is one more number that was compared across histories. I first suspected that day's change to what a witnessed recovery covers.

**Fix.** That excuse is deleted. The note is only consulted when the log is behind it, and then only a key node's view shows that an order is kept. Comparing the admin log's length too would have left the same hole to one more order.

**Cost.** After such a double rollback, `recover` can ask for `--accept-loss` although the log has the order.

**Afterwards.** Four other callers of `has_words_through` [had the same mistake](a-recovery-took-its-own-epochs-for-anothers.md), and this fix still trusted the registry's own view.

**Test.** `a_recovery_takes_no_epoch_of_its_own_for_an_order_that_the_witnesses_have`.
