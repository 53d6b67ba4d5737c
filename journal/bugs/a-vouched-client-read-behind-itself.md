# A client without a lease yet read behind itself

**Found by** a tester's case for an earlier bug, which failed once on a loaded machine. The cause comes from reading, and a test then showed it.

**How it showed.** An agent that started together with the cluster wrote a password. Every server went back a moment later, and the agent gave the old one.

**Cause.** While no node gives a lease, a client works on the beacon's word. It compared a new lease only with an earlier lease, and took the beacon's word for any higher epoch.

**Fix.** Once it has been given a version, the beacon's epoch counts as a lease's would, and the client follows the beacon to no other branch.

**Cost.** Such a client waits for a lease after a cold start.

**Test.** `a_client_that_wrote_before_its_first_lease_asks_about_a_new_branch_too` in `client/tests/faults.rs`.
