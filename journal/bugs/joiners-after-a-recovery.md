# Two joiners that were sent back too soon

**Found by** the simulator's disasters. In both, the status advised a recovery that nothing called for.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 15537, on 9290ed2d | A node objected at one quorum check, and found out only at the next that it was a stranger. A joiner that refuses loses its slot, and had no next | It decides both from the same view | `a_node_keeps_an_unknown_branch_…` |
| 22448, on a later build | A joiner had the only copy of the head. It had been idle throughout the recovery, so it was sent back at once, and queued behind five others. The status said that no node had the data | Nodes without a slot already skipped the queue if they had the head. Now every node does that is no member | `a_joiner_with_the_only_copy_…` |
