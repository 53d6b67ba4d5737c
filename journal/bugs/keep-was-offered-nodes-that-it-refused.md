# The status offered nodes that `--keep` then refused

**Found by** the simulator's disasters: seeds 2436, 4049, 10143, 11306 and 14745 of 20,000, on 9290ed2d.

**How it showed.** `status` named a node of each history. The admin named one, waited 15 s, and was told that it had no whole state, or no view, and to name another. The next status offered the same node.
Two of these runs had been put down to slowness, since they would have ended after four orders.

**Cause.** The offer took the node with the highest block on each side, whatever its state. And `--keep` needed the node's view, although a recovery goes on from a viewless node's data when it picks by itself.

**Fix.** The offer has only nodes whose state is whole, or not yet read, and says so if a side has none. A node without a view can be kept: the recovery takes a view that has its data, or failing that any.

## What I rejected
- Not offering nodes without a view. In 10143 and 11306 such a node had the newest data by far, and the other choice lost nearly all.
- A shorter wait for an order with `--keep`. It may be the first order, as for a stranger, and the wait lets nodes restart.

**Tests.** `only_nodes_with_a_whole_state_are_offered` and the two after it, in `registry/tests/rules/foundings.rs`.
