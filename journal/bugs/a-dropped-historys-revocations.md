# A recovery dropped revocations along with their history

**Found by** a scripted test, and then by the simulator's disasters: seeds 7591 and 10658 of 20,000, on 9290ed2d.

**How it showed.** The admins revoked a node or a release. Every server went back, the admins were replaced, and then the first history's disks returned. The recovery kept the second history, and the node or release was allowed again without a word.

**Cause.** A view does not say who signed a revocation, or whether they were still in office. So if the two histories had no admin in common, only revocations of clients carried over.
Otherwise one former admin with old disks could revoke the nodes that have the newest writes, and the recovery would not hear them.

## Options
| Option | Verdict |
|---|---|
| Drop them, and name them | A warning, and the revoked machine gets the data meanwhile |
| Take them at the adoption, as under the same admins | Former admins then decide which writes are lost |
| Take those of servers in the commit that ends the recovery | Chosen. They silence nobody, and nothing is served without them |

A revoked release also brings new disk keys, since the kept history may have used the other's under it.

**Cost.** What former admins revoked on old disks now stays revoked until their heirs undo it, which can stop the cluster. It needs a history that a majority of key nodes served, it destroys nothing, and `status` names it.
A stranger's revocations still count for nothing. The new field needs format 5.

## Seed 19950 was the oracle's
All five replicas went back, and one then got a later disk of the true history. The other four took a revocation while the cluster was stopped, and `recover` began from the one's log, which ranks highest.
That is right: it is the only replica that was not rolled back. The command says "In the registry only" for such an order, and tells the admin to repeat it after a recovery.
The oracle now counts on the registry for an order only if no replica has another history's log that may outrank the leader's. It still requires the order if a key node has it.

Seed 23803 of a later build was of the same kind. The registry took a revocation on probation, its admins were replaced in another history, and the old disks came back.
That is just what a former admin's order on old disks looks like. Keeping it would let one former admin and the replicas' hosts alone revoke anything, so it stays dropped.

**Tests.** `a_node_that_former_admins_revoked_is_heard_…` and the one before it in `registry/tests/rules/foundings.rs`; `a_revocation_outlasts_its_history_…` and `known_issue_an_order_in_the_registry_only_…` in the simulator's scripts.
