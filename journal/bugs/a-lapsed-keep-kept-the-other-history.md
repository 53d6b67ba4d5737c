# A lapsed `--keep` kept the other history, and said that it was done

**Found by** a model, by reading, and then shown on real processes. Release 0.6.0 did the same.

**How it showed.** The admins ran `recover --accept-loss --keep` to go back to a stranger's history. The replica that took the order was paused for 8 s. The command then printed that it had kept that node's history, and exited with 0. Reads gave the value that was to be given up. Pausing either other replica did no harm, and nor did a pause of 3 s.

**Cause.** `--accept-loss` counts only while that replica repeats it, and the leader forgot `--keep` with it. What was left was a plain recovery of a sound cluster, which soon ended. The command asks only whether its recovery has ended.

**Fix.** A recovery whose order names a node takes no step while that order has lapsed. It goes on when the replica returns, and `status` says to run the command again. It needs no format, but the leader must run this release.

| Other option | Why not |
|---|---|
| Let the command check which history was kept | It would fail truthfully, but a short stall would still end the admins' order |
| Remember `--keep` without `--accept-loss` | It gives a stranger a say, which a replayed disk must not |

A lapsed `--accept-loss` without `--keep` may still end as a plain recovery, since that loses less than was allowed.

**Test.** `an_order_to_keep_a_node_does_not_end_without_it_once_it_has_lapsed`.
