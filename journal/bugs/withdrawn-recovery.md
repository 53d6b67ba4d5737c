# A withdrawn recovery was carried out, and lost a write

**Found by.** A model tester of the operator's tools.

**How it showed.** One admin proposed `recover --accept-loss --lose`, heard that the missing nodes would return, and withdrew it. Another signed a copy. The write was lost.

**Cause.** A recovery never lapses, so its check ended early, before the look at withdrawals.

**Fix.** A replica looks for a withdrawal before it lets its group start anew, and before it passes the order on. From format 4 the log does too.

**Cost.** None.

**Test.** `papers::a_withdrawn_recovery_does_not_begin`.
