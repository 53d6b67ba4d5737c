# A recovery dropped a revocation that a node showed

**Found by** the simulator's rounds of rollbacks, once in 4,000 seeds.

**How it showed.** Two clients were revoked while the registry was on probation, and its disks went back to between the two. A running node showed a view with both, and the recovery kept only the first.

**Cause.** Where the registry has its own record of a probation's orders, with their signers, it passes over the nodes' views of that branch. It did so however much further those went.

**Fix.** It passes over only the views up to the last epoch that it had there.

**Cost.** None.

**Test.** `a_revocation_counts_although_the_registry_has_an_earlier_one_of_that_probation` in `registry/tests/rules/branches.rs`.
