# Before format 3, empty replicas did not know one that had been replaced

**Found by.** A model tester of the operator's tools.

**How it showed.** A cluster of 0.2.0 was rolled, and a replica replaced. After the loss of the registry's disks, `recover --accept-empty` called that running slot silent.

**Cause.** An empty log pins the first replicas. The file that corrects this was written only from format 3, since its presence also tells a folder that the format is 3.

**Fix.** Below that, a replica keeps the same note under another name, which says nothing of the format, and which earlier releases ignore.

**Cost.** One small file.

**Test.** `before_the_raise_a_replaced_replica_joins_a_recovery_from_empty_disks`.
