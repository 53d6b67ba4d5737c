# Stores that opened slowly stopped the cluster for good

**Found by** a model, as a tester of 0.6.0 on real processes. It failed in 15 of 15 runs, and 0.5.0 passes.

**How it showed.** The power failed under writes, the replicas first, so every node had stored a block above the head. No store was open 15 s after the roll call, since the disks were cold or the nodes stopped once more.
From then on writes got 503, and every `/readyz` passed. Restarts did not help, and `status` said to check the network.

**Cause.** The leader passed over every member. Each then told of its tail, and so might not lead. Nothing made a node give a tail up, and only an anchor cleared the list. The registry's test always left two members without a tail.

**Fix.** [No time-out gives up a member](../no-time-out-gives-up-a-member.md), so the list is never written. A cluster that 0.6.0 left in this state comes out of it once its servers are upgraded.
That also ends the known issue in which a stored write was dropped because its holder was slow, or stopped again.

**Tests.** `stores_that_all_open_slowly…` in the registry's rules and in the simulator, and `cold_starts.rs` on real processes, which also upgrades a real 0.6.0 that is stuck.
The simulator's stores opened within 3 s, so its seeds could not find this. They now take up to 25 s.
