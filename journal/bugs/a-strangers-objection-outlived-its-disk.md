# A stranger's objection asked for a loss that was already accepted

**Found by** the simulator, as seed 603580.

**How it showed.** The replicas went back to before a founding, and a node that it had given up objected. That node's disk was then emptied. A plain recovery found the founding on the other nodes, and still asked for `--accept-loss`.

**Cause.** A stranger's stored objection counted if its node had a say, which was meant for a node that `--keep` names. An emptied node is no stranger, so it has a say too.

**Fix.** It counts only under `--keep`. A node that still has that disk shows it, so nothing is hidden.

**Test.** `a_strangers_objection_asks_for_no_loss_once_its_disk_is_emptied`.
