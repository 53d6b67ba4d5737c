# Replacing the only replica lost every later root

**Found by** a model tester of the operator's tools.

**How it showed.** `registry replace 0` of a registry of one exited with 0, and stopped the cluster. After the recovery that `status` advised, the new machine had no later root, and clients that had moved to one got 503 for good.

**Cause.** The check for a quorum let a lone replica pass, since waiting could not help it. But its successor gets the log and the roots only from other replicas, and key nodes drop the old one before they have saved that order.

**Fix.** From format 3, which has later roots and backups, the order is refused. The refusal names the two ways that work: move the folder with its key, or restore a backup.

**Tried and dropped.** On paper: letting the old replica hand over. It would have to vote after it was shut out.

**Cost.** A registry of one can't get a new key, except as a restored cluster.

**Test.** `the_only_replica_is_not_replaced`.
