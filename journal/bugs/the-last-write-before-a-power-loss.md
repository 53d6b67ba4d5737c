# The last acknowledged write went when the registry went back a moment

**Found by** a model tester of recoveries, twice in 55 power losses.

**How it showed.** The power failed, every replica's disk lost its last moment, and no key node's did. The cluster restarted by itself without the last acknowledged write, and `status` asked for nothing.

**Cause.** A node marks a block as anchored with its next sync. Until then its disk looks the same whether the block was acknowledged or never anchored, and a new term dropped it.

**Fix.** Nobody needs to know which it was, since a write whose outcome is unknown may always apply. After a cold start, each node looks for stored writes above the head, of the term that was running or a later one. It tells the registry, which names
the node with the most as the sequencer. That one repeats them as the first blocks of its term, with the same bodies, and resigns. Meanwhile the holders acknowledge no chain that lacks theirs, and a majority has stored each acknowledged write.

**What I rejected.**
- Syncing the mark before the answer. That adds a sync to every write, and still needs a recovery, and that one node.
- Objecting to such a branch. Every power loss under load would need an admin.
- Anchoring the old blocks as they are. They would lie past their branch's end, which is what a rollback looks like.

**What stays.** A holder gives way after 2 s in a term, and the registry after two failed terms of that node. Otherwise a node that can store but not sequence would stop an ordinary restart, where nothing was acknowledged.

**Cost.** Nothing while the registry runs, or at a cold start with no write under way. Otherwise one or two more changes of term; not timed. Writes that were under way now apply at the restart, however much later, and their lifetimes count from before it. Format 4.

**Tests.** `a_write_outlasts_a_power_loss_in_which_…` in the simulator's scripts; `after_a_cold_start_…` (two) in the node's `branches.rs`; `on_probation_the_node_with_the_most_stored_writes_…` in the registry's.
