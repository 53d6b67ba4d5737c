# Servers moved under the mount point of a detached volume

**Found by** a model tester of the core, with `umount -l` under every running server.

**How it showed.** The servers stayed ready, and `status` said SAFE. A password was changed, and a client revoked. After a stop, a mount and a start, the old password was served, also to that client.
Release 0.3.0 had refused there. And replicas whose volumes came back while they ran went on in the hidden log, which [the rule for late volumes](late-volume-erased-by-name.md) had just ended.

**Cause.** An empty folder at the path was taken for one whose files had been removed, and the state was written there again. That is right for a new volume, and wrong for a bare mount point.

**Fix.** A server holds its folder open, and notes the system's mounts. If its own has left, and what is at the path now is of one that was there before, the server goes on through that handle: the store, the sealed files,
the replica's log and shelf, and the audit trail. If the volume no longer works, that is a failing disk.

**The first fix counted the mounts on the way up,** which misses mounts that are stacked in one place, and one that is moved away. It also stayed in a volume that had been mounted by mistake and taken off,
so a plain restart went back to the folder beneath. A model tester showed both. Nothing tells where the next start will be, so a server moves back to the folder that it began in.

**The second took any folder on an earlier mount for the bare one.** A model tester moved `data/` off its volume under running servers, with `cp -a`, `umount -l` and `mv`. They stayed in the volume, and a restart served the old password.
Nothing can fill a folder while a volume covers it. So one that has files, and has changed since the server settled, is now judged like any newcomer. That goes by the host's clock.

**The third is no better than a guess,** as the next model tester showed. A link that was turned to an empty folder or an older copy was not followed, which it had been before any of these fixes. A path that now leads to another place is no longer taken for bare. No tester has tried that.
**Still open:** one file that is put in the bare mount point draws the server beneath: `known_issue_a_file_put_in_a_bare_mount_point_draws_servers_beneath`. The fixes stay, since a volume that is merely detached is the likelier case.
No rule can tell where the next start will be. A next try should refuse to acknowledge anything while that is unclear, as 0.3.0 did, and choose neither folder.

**Not taken.** Comparing devices. A bind mount has the same one as its mount point, and a new volume, to which the server must move, has another too.

**What is left.** A server that *starts* under the mount point can't tell. If each in turn does, and all are then stopped and given their volumes, every disk has gone back. The same holds if servers that began there
lose their volumes again: `known_issue_servers_that_began_under_a_mount_point_go_back_there_when_the_volume_leaves`. Staying in the volume only moves that loss to a start without it.
An audit export reads by the path, so it misses a detached volume's records until that is back.

**Cost.** One open folder for each user of it. No format changes.

**Tests.** `nothing_is_written_under_the_mount_point_of_a_volume_that_is_detached` and the three after it, in `kedge/tests/mounts.rs`. They need a mount namespace, and say so where they get none.
The third at first waited for a checkpoint on every node, and failed one run in ten: a node that starts again on the copy needs none.
