# A plain recovery dropped orders that a node's blocks told of

**Found by** random rollbacks on real processes: a restored node was revoked again after a plain `recover`.

**How it showed.** A client was revoked, and the command said "Done". The replicas and two of three nodes went back to before that. The third kept its log, lost its file `view`, and started once `recover` had begun. The recovery kept every write, listed nothing as dropped, and the revoked client read the newest value. That happened in 3 of 3 runs. With the file, the revocation stayed.

**Cause.** The recovery learned of orders that no view shows only from a stored objection. None is stored during a recovery. And a node objects with the first of its marks that the registry lacks, which can be an early block, if a later `admin set` has changed the keys to the rest.

**Wrong guess.** The first script started that node before `recover`, and so needed the second cause, which is a race. It showed in 1 of 2 runs of 0.6.0, and in none of 9 of this release.

**Fix.** Each block names an epoch. If a node shows no view, that of its last block counts as its objection would, and the recovery asks for its disk or for `--accept-loss`. It needs no format.

The same check for nodes that do show a view would ask for needless losses: a large view is saved with a delay, so after a power cut every node's blocks can be ahead of it.

**Test.** `a_plain_recovery_drops_no_orders_that_a_node_without_its_view_has_followed`.
