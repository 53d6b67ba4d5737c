# Sixteen restores took versions past 2^53

**Found by** a model tester of the operator's tools.

**How it showed.** After the 16th restore of a restored cluster, a put answered 9141339673329665, which JavaScript reads as ...664.

**Cause.** Each restore leaps 512 of the 8,192 eras whose versions are exact in JSON.

**Fix.** The leap is at most an eighth of what is left. So the first eight are as before, and 60 fit.

**Not taken.** Refusing: a backup must always open.

**Cost.** A later restore is above fewer recoveries of the old cluster: the 18th above about 128, or one that accepted a loss.

**Test.** `sixty_restores_of_restores_keep_versions_exact`.
