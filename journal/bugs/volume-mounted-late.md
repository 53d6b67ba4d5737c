# A volume that was mounted late lost the writes that followed

**Found by** a model tester of the core, at key nodes and at replicas.

**How it showed.** Each server in turn rebooted, and started before its volume was mounted on `data/`. It caught up, the volume came, and `status` was SAFE.
- After a plain kill, each key node opened the volume's *old* state, and deleted the newer files. Every write since was gone.
- Two nodes that began so beside a laggard copied its older state. When their volumes came, they took the only files with the last write for garbage, and deleted them.
- After a power loss, the whole registry was rolled back, and stayed down until `recover`.

**Cause.** A key node noticed that its files were gone, and wrote them again. But it had begun to number them from 0, and a start goes by the highest numbers. A replica noticed nothing, and synced to the hidden file until its next snapshot.

**Fix.** The audit now looks for files of this node that the store has never seen. While there are any, or a sync has found its file gone and no audit has looked yet, the store is not whole, and writes and removes nothing. Once it has the anchored state, it writes a checkpoint
with a higher number. It does so only if they hold an earlier state of its own history. If it is behind or lacks a value, it first links them into `set-aside/found-HEIGHT`. For any other state it opens the folder anew.

The first fix looked only for files with numbers above its checkpoint's, and let the log go on. But low numbers can hold the later state, and one new segment that says "applied: the older header" would have broken that state at the next start.

After each sync, a replica checks that `registry.log` is still its file, and has its last bytes. If not, it writes the log again from memory before the write counts. What was there is kept as `registry.log.unreadable-…`.

**The second fix passed a later state on the registry's word.** A model tester left old files under every mount point. The whole cluster started on those, and when the volumes came, each node set the true state aside and each replica renamed its true log.
So a replica that began on a log now leaves another one alone. The same tester showed that one failed read of the new files was final. It is now tried again. And a replica whose volume dropped for a moment exited if it could not write its log in the folder beneath. It now goes on in its old file, and tries at each write.

**What is left.**
- A volume without room for both states fills, and its node stays down until it is emptied: `known_issue_a_late_volume_must_hold_two_states`.
- A lost value that only the volume has is found at the next start: `known_issue_a_lost_value_on_a_late_volume_is_found_only_after_a_restart`.

Both need the store to take the volume's segments in, as a start does. That was not tried.

**What was weighed.** Numbers that grow with the log's height would order two sets of files with no audit. But they overlap when the height stands still, so the audit would still be needed. Removing the old files first would
save room, but a crash would then leave the volume with neither state.

**Cost,** not measured. For a moment the volume holds both states. A file that vanishes stops the log for up to a second. A replica keeps its log in memory, and each of its writes takes a few more calls to the kernel.

**Tests.** The store's `mounts`, the simulator's `disk_faults::volumes_that_are_mounted_late_bring_the_last_write_back_without_a_restart`, and the server's
`replica::log::tests::a_log_that_is_hidden_removed_or_overwritten_is_written_again`.

**The era was a wrong test of kinship,** as a model tester showed. After a recovery without loss, the returning volumes had an earlier state of an earlier era, and every node dropped the
anchored state for it. Below format 4, where no branches tell, another history's files passed for earlier ones and were removed. Now the branches alone decide where there are any, and files
for which nothing vouches are set aside, which costs their room. `a_late_volume_whose_history_nothing_tells_is_kept` and `an_earlier_eras_files_are_passed_only_if_the_history_holds_them` show it.

**Two more forms,** which that tester found too, and a replica that wrote under the mount, led to [one rule for both kinds of server](late-volume-erased-by-name.md).

Below format 4, if every server starts on old files, the true state is now kept in `set-aside/`, but the old one is still served: nothing there tells the histories apart.
`known_issue_until_the_raise_a_late_volumes_history_is_passed_if_it_is_the_shorter` shows it.
