# One cut-off holder stopped a connected majority

**Found by** a model, as a tester of 0.6.0 on real processes, in 4 of 4 runs.

**How it showed.** After a power cut the former sequencer reached the registry and no peer. It had one unanswered write more than the rest. Four sound nodes of five refused reads and writes for as long as it ran, and `status` did not say which node to look at.

**Cause.** Only the holder could lead, and only a sequencer could pass a tail on. That wait was chosen, to keep the write. Killing the holder ended it, and dropped the write.

**Fix.** From format 7 it [hands its tail over through a replica](../no-time-out-gives-up-a-member.md#a-holder-that-reaches-no-peer). At either format `status` names it.

**Tests.** `a_holder_that_reaches_no_peer_hands_its_writes_over` in the simulator and on real processes, and the registry's `roll.rs`. The simulator's seeds now cut the holder off too.
