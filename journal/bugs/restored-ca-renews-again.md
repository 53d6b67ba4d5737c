# `ca restore` brought back renewals that had been turned off

**Found by.** A model tester of the operator's tools.

**How it showed.** By reading, and then in a test of the registry's rules: `ca renewals off` skipped a revoked CA.

**Cause.** Only trusted CAs were matched with one another.

**Fix.** A restored CA of the cluster's own loses its renewers if the others have none.

**Cost.** Format 4.

**Test.** `trust::a_restored_ca_does_not_bring_back_renewals_that_were_turned_off`.
