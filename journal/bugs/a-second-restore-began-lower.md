# A second restore of one backup began below the first

**The problem.** The manual says that a later restore starts above an earlier one, since the first version rises with the clock. In 3 runs of 5 it did not. No version was repeated, and a condition on the old one still failed.
An earlier run of the same check had passed by chance, and was counted as a pass.

**Cause.** A restored cluster's first start is a cold start, so versions leapt by 2^33 to 2^34. That is one to two hours of the clock. Recoveries had been given a small leap for just this reason, and restores were overlooked.

**Fix.** Whatever begins an era takes the small leap. The price: if the folders that `restore` wrote are started twice, from copies, a new version equals a given lost one once in a million, and not once in 8 billion. That is the same as after a recovery.

A faster clock would have kept both, but versions must stay below 2^53. So a restored cluster that has since started cold can still be ahead of a restore in the next hours.
