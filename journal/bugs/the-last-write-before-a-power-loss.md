# The last acknowledged write went when the registry went back a moment

**Found by** a model tester of recoveries, twice in 55 power losses.

**How it showed.** The power failed, every replica's disk lost its last moment, and no key node's did. The cluster restarted by itself without the last acknowledged write, and `status` asked for nothing.

**Cause.** The anchor was the last thing that a disk kept before the answer. A node marked the block as anchored only with its next sync. With the anchor undone, every disk was as it had been just before it, when the block might never have been anchored.

So there are only two kinds of fix: keep every block that *might* have been anchored, or put one more fact on a key node's disk between the anchor and the answer.

**The first kind was tried, and undone** (1d6612a5). After a cold start, the node with the most stored writes above the head became the sequencer, and repeated them as the first blocks of its term. That gave wrong answers after an *ordinary* power loss.
A model tester saw a lock with a lifetime get 404 and then come back, renewed, 8 times of 8, and two of 900 storms of disk faults in the simulator broke P2. "A write whose outcome is unknown may always apply" was the wrong guess. A stored block is a *decision*,
made for one state, time and policy. A second try would need each block's time on disk. Even that is not enough: a read that saw the lock expire leaves its only trace in the registry's time, which has gone back too.

**Fix.** The second kind, which only waits. A node syncs its mark before it answers a write. So each acknowledged write has a witness, which objects to a registry that lacks it, and `recover` keeps it. If the others have begun a term before that node is heard,
the recovery asks for `--accept-loss`, and then loses nothing. Below format 4 an objection stops only its node, so there the others can still serve on without the write.
A hung disk must not hold its node's writes. After 100 ms the node also answers once a majority has stored a block that came later still, since they mark the anchor with that sync.

**What I rejected.**
- Waiting for a majority's marks. That is a second round trip across regions for every write. With one mark, the cluster stops when it hears that node, which is what is promised for any rollback of most replicas.
- Objecting to every unmarked block. Each power loss under load would need an admin.
- Holding reads for the mark too. Under a load of writes, every read would wait for a sync. That left a write that was only read open to the same loss, until [only reads of unmarked keys were held](../reads-wait-for-marks.md).

**Cost.** Every write waits for one more sync of the node that took it. `kedge-lab bench --seconds 2 --only put` ran three times on each side of the fix, in turn, on an idle 32-core machine. Writes a second fell by 12%, from 51,100 (50,900 to 52,900)
to 44,900 (44,400 to 45,300), and the median wait rose from 7.1 to 8.4 ms. A lone write was not timed. No format changes.

**Tests.** `the_last_write_outlasts_a_power_loss_in_which_the_registry_goes_back_a_moment` in the simulator's scripts. `a_result_waits_until_the_disk_says_…` and `a_hung_disk_holds_a_result_only_…` in `node/tests/rules/writes.rs`.
