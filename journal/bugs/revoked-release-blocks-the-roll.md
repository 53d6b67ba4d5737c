# Replicas could not roll off a release that was revoked first

**Found by.** A model tester of the operator's tools.

**How it showed.** After `release revoke`, the first replica to be upgraded never joined, and restarting the second stopped the cluster.

**Cause.** A replica refused each new link from a revoked release other than its own, without waiting for a majority on other releases.

**Fix.** It refuses a revoked release only once it has seen such a majority, which is when it shuts out the ones that it has.

**Cost.** A replica that has just started takes such a link until it has met that majority.

**Test.** `trust::replicas_roll_off_a_release_that_was_revoked_first`.
