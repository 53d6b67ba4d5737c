# A volume that was mounted late lost the writes that followed

**Found by** a model tester of the core, at key nodes and at replicas.

**How it showed.** Each server in turn rebooted, and started before its volume was mounted on `data/`. It caught up, the volume came, and `status` was SAFE.
- After a plain kill, each key node opened the volume's *old* state, and deleted the newer files. Every write since was gone.
- After a power loss, the whole registry was rolled back, and stayed down until `recover`.

**Cause.** A key node noticed that its files were gone, and wrote them again. But it had begun to number them from 0, and a start goes by the highest numbers. A replica noticed nothing, and synced to the hidden file until its next snapshot.

**Fix.** The audit now looks for files of this node that the open did not see, and that a start would take. While there are any, the store is not whole and removes nothing. Once it has the anchored state, it writes a checkpoint
with a higher number. If those files may be of a later or another history, or a value is missing, it first links them into `set-aside/found-HEIGHT`. A node that can't reach the anchored state leaves them for its next start.

After each sync, a replica checks that `registry.log` is still its file, and has its last bytes. If not, it writes the log again from memory before the write counts. What was there is kept as `registry.log.unreadable-…`.

**What was weighed.** Numbers that grow with the log's height would order two sets of files with no audit. But they overlap when the height stands still, so the audit would still be needed. Removing the old files first would
save room, but a crash would then leave the volume with neither state.

**Cost,** not measured. For a moment the volume holds both states. A replica keeps its log in memory, and each of its writes takes a few more calls to the kernel.

**Tests.** The store's `damage::a_volume_that_is_mounted_late_does_not_bring_its_old_state_back` and `a_volume_with_a_later_state_opens_at_a_start_or_is_set_aside`, and the server's
`replica::log::tests::a_log_that_is_hidden_removed_or_overwritten_is_written_again`.
