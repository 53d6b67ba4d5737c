# A lost order said "Done"

**Found by** a model, as a tester, twice in random runs under faults and then with a script.

**How it showed.** The key nodes were off. In the last second of `app revoke` the replicas came back from snapshots, and the nodes started. The command said "Done", although no server had the order, and the client went on getting keys.

**Cause.** The command asks whether most key nodes have saved the order's epoch, and the registry took any higher one for a yes. A cold start makes the epoch leap, so the other history soon had one. Epochs were bare integers, where `>=` compiles although "descends from" is meant.

**The same mistake elsewhere.**

| Where | Now |
|---|---|
| The epoch that a node reports as saved | It counts only if the registry's history leads through it |
| `revoke-self` asks whether its end is kept. A lost end that was repeated passed on marks from between the two | As for orders |
| A long list is revoked in many orders, and only the highest epoch was asked for | The last of each branch is |
| `secret rotate` took any new generation for its own, and asked only for the last epoch | The order's own epoch must be in the history too |
| `node remove` asked for the epoch at which the removal began | It asks for one at which it has ended |
| "Carried out earlier" compared the order's epoch with a status from before it | It asks that status's view |
| An order from before the genesis needs no saving, which was judged by that status too | A later one must agree |

I read three more places, and left them. A key node's errand waits for an epoch only to be fresh, and judges its caller by its own view. A folder's note of the registry takes a new epoch only with new admins, replicas or roots, which no registry on probation makes. A replica's pins go by the higher epoch, but its folder's list of former replicas overrides them.

**Fix.** `ForeignEpoch` has no order, and only a view can turn it into a number. The registry refuses the question for an epoch that its history has left. The bytes are the same, so this needs no format, and 0.7.0's command then says "In the registry only".

| What the command does then | Verdict |
|---|---|
| Say "In the registry only" | False: that means that the order is in force |
| Send the order again | After a recovery the log still has its record, and answers with the same epoch, whether the order was kept or dropped |
| Always fail | My first plan. But a revocation that waits for witnesses, and the `restore` or `witness remove` that lets a recovery end, all have an epoch of no branch, and are carried over |
| **Ask whether the order would still change anything.** If not, wait for the present epoch to be saved. Otherwise exit with 6 | Chosen |

**Cost.** Nothing in the usual case. One more status for an order before the genesis.

**Tests.** `an_epoch_that_the_replicas_have_lost_is_not_saved_by_a_higher_one` and the two after it, and on real processes `an_order_is_done_after_a_recovery_only_if_that_has_kept_it`.
