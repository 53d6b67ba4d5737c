# A restored node had no say in a recovery

**Found by** the simulator's disasters, in one seed of 20,000 (19716).

**How it showed.** A node was revoked, and restored during a recovery. It ran, with a whole state and a generation that no other had. Three recoveries in a row counted "2 of 3 members", and `status` said to bring back its disk.
`--accept-loss` then gave up its writes and that generation. `--keep` would have said that it had shown no view.

**Cause.** A revoked node may be broken, and the registry may have forgotten its revocation. So a node has no say if most nodes' views have it revoked. That vote did not ask how old those views were.
A fenced node gets no new view, so the two others never learnt of the restoration. It takes less than the seed had: with a sound registry, it is enough that most key nodes' disks go back to between the two orders.
With an empty registry, a plain `recover` dropped the writes and showed no loss.

**Fix.** A view's revocation counts only if its own history has not undone it since. Three sources can tell that:

| Source | Counts if |
|---|---|
| The registry's view from before the recovery | It descends from the voting view |
| Another node's view | The same, and a majority has stored a block under it, and no view has that node revoked |
| A restoration on probation or during the recovery | The voting view obeys its signers, and has not already passed that order |

Descent alone was too narrow. Once the old disks have served, their new branch has the revocation too, and no view with the restoration descends from it.
So for a node's say, the first two sources also count if their restoration is the later order, and the voting view obeys their admins.

By the first two, a server's revocation also no longer carries over from a dropped history that had undone it. Otherwise `--keep` of the restored node revoked it again.
I first took any witness's view for that. A model reader saw that a broken node could then forge its restoration, and keep its revocation from carrying over (`a_nodes_own_word_…`).

**Rejected.**
- Going by the adopted view alone. Who has a say decides what is adopted, so the two could chase each other, as in [adoptions without end](adoptions-without-end.md).
- Comparing only the two orders' times. A broken node can sign any time, and cluster time stands still during a recovery.

**What stays.** If only the node itself remembers its restoration, it looks like a broken node with a forged view. The recovery then ends with it revoked, and `status` says so. `kedge node restore` gives it its say.

**Cost.** None outside a recovery, and no change of format: only the leader judges this.

**Tests.** Three named `a_node_has_a_say_…`, `a_node_can_be_kept_although_…` and `former_admins_on_old_disks_give_no_say_…` in `registry/tests/rules/witnesses.rs`.
