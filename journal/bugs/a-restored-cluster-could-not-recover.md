# A restored cluster could not recover at its first start

**Found by** a model, as a tester, on real processes.

**How it showed.** One replica was missing when a restored cluster first started. `status` advised `recover --dead 2`, which waited for ever, even once that replica ran. Only `--accept-loss` ended it, although nothing was lost.

**Cause.** A recovery needs a majority of the members' views. A restore made members, and gave them a secret and data, but no view.

**Fix.** The restore signs the registry's first view, and saves it in each node's folder. Letting a member without a view vouch would have let emptied disks vouch too.

**What stays.** Until a restored member first has its slot, `status` wrongly says that it or its release was revoked.

**Cost.** One more file in each restored folder, in the format that nodes write.

**Test.** `a_restored_cluster_does_without_a_replica_that_never_starts`, on real processes.
