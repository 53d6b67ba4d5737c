# The node that `--keep` named was not taken

**Found by** the simulator, as recoveries that did not end.

| Seed | Cause | Fix |
|---|---|---|
| 623329 | `status` offered a node from before two histories parted. The recovery took it only if no other branch had a whole node, and otherwise asked again without saying why | That condition is gone. It keeps the last view of the node's own branch |
| 620967 | The recovery ended. The leader then listed the nodes that have the head without `--keep`, so the kept one counted as a stranger, and queued behind empty joiners for 20 s | It passes the name |
| [612168](two-disaster-seeds-that-stay-open.md) | The only member was off, and only a member can sequence. The simulator's admin had stopped it, and ignored "bring one back" | That admin now starts it. A machine can be gone for good, so at format 7 `status` offers a whole node, and the recovery makes it a member |

The kept node becomes a member only if no member answers. Doing so always would change the majority in every such recovery, for no gain: a member that answers can copy from it, and then anchor.
Mending only the simulated admin would have left a cluster with whole data that only a backup could bring back.

**Tests.** `keeping.rs` in the registry's rules, and `a_removed_node_takes_the_place…` on real processes. The first versions of two of those scripts passed without their fixes, since a founding had heard of the branch that was to make a stranger.
