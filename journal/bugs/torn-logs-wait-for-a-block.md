# Nodes with torn logs waited for a block that needed their acks

**Found by** the simulator's storms of disk faults, in one seed of 3,000.

**How it showed.** After failed syncs and restarts, two members of three served reads but never counted as whole. No block was anchored again, and no term ended.

**Cause.** A store whose log ends in bytes that it can't read writes no checkpoint until it applies a later block, since those bytes may [hide a later state](read-errors-erase-the-store.md).
A store that has lost a file, or written a value off, is whole only after a checkpoint. With both on a majority, each waited for the other.

**Fix.** When the node has applied all that it knows to be anchored, a store that needs that checkpoint may write it.

**Cost.** If the registry was rolled back at the same time, such a node may give up the unread bytes that would have shown it.

**Test.** `outages::a_node_whose_log_ended_torn_saves_its_state_anew_without_waiting_for_a_block`.
