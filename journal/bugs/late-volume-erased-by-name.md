# A late volume was changed on the strength of another folder

**Found by** a model tester, and shown again with bind mounts on real processes. The empty cluster, the sealed files and the stored block came out while fixing it.

**How it showed.**
- Every server started on a copy that had been taken while it ran, and the volumes were mounted later. The cluster went on serving the old value, and the nodes removed the volumes' later writes.
- Every server started on an empty mount point. When the volumes came, the cluster stayed down, and a replica's next write would have renamed its true log.
- Data had been copied to new volumes, which were mounted only after the start. All seemed well, but the replicas wrote under the mount, so a power loss rolled the registry back.
- One bad sector on a late volume kept its node's store paused for good.

**Cause.** Each part guessed whose the folder was. The store knew its files by name. A replica went by whether it had begun on a log. And nothing held back `view`, `keys` and `secret`, which were
overwritten with older ones, or a removal between two audits.

**Fix.** One rule: nothing is changed in what a server has not read, and if that has something which the server lacks, it starts again from there.
- A key node's disk refuses every change in a folder other than its own. The store admits the new one once it has found nothing later there. A file that is longer than the store's counts as found, and so does one under an unknown key.
- A node without an open store executes itself anew when its folder is replaced. Opening only the store again would keep the view and keys of the other history in memory.
- A replica replays the log that it finds, and applies the test by which a key node objects. It does so before every replacement, and each second while idle. It then takes that log's place, or starts again.
- The audit trail begins a new file once its own is hidden. The records from before stay under the mount point.
- Files that can't be read for two minutes are left to a start, which copes with bad sectors.
- A late volume's files stay until the values that were moved in their place are durable. They could go one sync earlier.

**The first try still erased the last write on two nodes of three.** Only the node that answers a write marks its block as anchored. The others' volumes ended in a stored block, and by their applied one they seemed
earlier. Now the last stored block is judged too. If the history lacks it, the node starts again, unless it has writes of its own. Then it sets those files aside, since an ordinary crash leaves such blocks too.

**The first fix let a replica start again on any other history.** A model tester had a cluster boot once on copies under its mount points, and detached the volumes much later. Every server went back
to that stale fork by itself, and served it. [Detached volumes](written-under-a-detached-volume.md) now stay in use, but a stale volume that is mounted would do the same. So a replica starts again only if
the log that it finds has all of its own, or if it still stands where its process began. Without that last case, one late replica held up a whole cold start below format 4. Beside a fork it stores nothing, and its operator chooses. The same tester found three more:
- A node that refuses the registry has an open store that never audits, so it never sees its volume. **That is open.** Starting again unread was tried, and undone: a node that rightly refused
  then gave up the only true state for an earlier volume. It would need an audit that writes nothing. `known_issue_nodes_that_refuse_the_registry_do_not_see_their_late_volumes` shows it.
- A new start failed once the executable had been installed anew.
- A new start forgot a SIGTERM that had just come.

**Not taken.**
- Starting again at every change of folder. It is simpler, but when the volumes are the older ones and all come at once, every server goes back, and nothing notices.
- Knowing a file by its inode. A copy of a disk has the same numbers, and a volume that is mounted again has another device. Only one process ever writes a file, so its length says all.
- Passing blank files while the registry is away. They may have read as zeros. A node that starts again on them copies the state from its peers.

**What is left.** A key node that has started again on a stale volume stays in it when that is taken off, so the replicas' message says to restart the nodes too. A cluster that starts wholly on old copies serves them until the volumes come, like any whose disks all go back. What it takes meanwhile stays under the mount points. If a node of that history reaches the
true registry before it starts again, the cluster stops for `recover --accept-loss`, which kept the volumes' writes in every run.

**Cost,** not measured. An audit opens each file once more, and a change of a name or a batch of audit records takes a few more calls to the kernel. No format changes.

**Tests.** `kedge/tests/mounts.rs`, the store's `mounts`, `a_folder_that_takes_its_place_is_changed_only_once_it_has_moved_there`, and the replica's `a_later_log_keeps_its_name_and_no_write_counts_beside_it`.
