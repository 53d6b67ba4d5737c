# A volume that was mounted late lost the writes that followed

**Found by** a model tester of the core, at key nodes and at replicas.

**How it showed.** Each server in turn rebooted, and started before its volume was mounted on `data/`. It caught up, the volume came, and `status` was SAFE.
- After a plain kill, each key node opened the volume's *old* state, and deleted the newer files. Every write since was gone.
- Two nodes that began so beside a laggard copied its older state. When their volumes came, they took the only files with the last write for garbage, and deleted them.
- After a power loss, the whole registry was rolled back, and stayed down until `recover`.

**Cause.** A key node noticed that its files were gone, and wrote them again. But it had begun to number them from 0, and a start goes by the highest numbers. A replica noticed nothing, and synced to the hidden file until its next snapshot.

**Fix.** The audit now looks for files of this node that the store has never seen. While there are any, or a sync has found its file gone and no audit has looked yet, the store is not whole, and writes and removes nothing. Once it has the anchored state, it writes a checkpoint
with a higher number. If those files may be of a later or another history, or a value is missing, it first links them into `set-aside/found-HEIGHT`. A node that can't reach the anchored state in 3 s opens the folder anew, unless its own state is further.

The first fix looked only for files with numbers above its checkpoint's, and let the log go on. But low numbers can hold the later state, and one new segment that says "applied: the older header" would have broken that state at the next start.

After each sync, a replica checks that `registry.log` is still its file, and has its last bytes. If not, it writes the log again from memory before the write counts. What was there is kept as `registry.log.unreadable-…`.

**What was weighed.** Numbers that grow with the log's height would order two sets of files with no audit. But they overlap when the height stands still, so the audit would still be needed. Removing the old files first would
save room, but a crash would then leave the volume with neither state.

**Cost,** not measured. For a moment the volume holds both states. A file that vanishes stops the log for up to a second. A replica keeps its log in memory, and each of its writes takes a few more calls to the kernel.

**Tests.** The store's `mounts`, the simulator's `disk_faults::volumes_that_are_mounted_late_bring_the_last_write_back_without_a_restart`, and the server's
`replica::log::tests::a_log_that_is_hidden_removed_or_overwritten_is_written_again`.
