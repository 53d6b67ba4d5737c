# Old disks silenced a restored node for good

**Found by** a model tester of [the fix before](a-restored-node-had-no-say.md), on real processes.

**How it showed.** A node was revoked and restored. The registry and five of seven nodes went back to between the two orders. The sixth remembered the restoration, and stopped the cluster.
A plain `recover` then went on without the restored node, which ran and alone had the last writes. `status` called it silent. Its restart stopped the cluster again, now with two histories.

**Cause.** The old registry told it that it was revoked, in the moment before the sixth objected. A process took that as final, and never spoke again.
The simulator missed it, since its oracle excuses a process that was told so, and its admin restarts one.

**Fix.** Such a process still wipes its keys, refuses clients and fails `/healthz`. But it goes on registering, as one that is turned away for any other reason does, so a recovery fences it.
The registry decides, as before, whether it has a say or gets keys. A host could always get the same by a restart.

**Rejected.**
- Telling no node of its revocation during a probation. The node that objects may come after that.
- Asking again only if its own view has a restoration. Former admins on old disks can revoke a node that never was.
- Keeping its keys meanwhile. Most revocations are true.

**What stays.** If no other server remembers the restoration, the node can't stop the cluster. It shows only a view, which a broken node with the first root could forge, and a revocation must hold against that.
It could also keep the admins' signed order. That would be a new stored thing, and a signed order need never have been carried out. A receipt from the admins might do, so this is a known issue, and no proven limit.
The oracle of the random disasters still excuses a process that was told of its revocation. My first test passed without the fix, since its admin or the sixth node came too soon. The mutation showed that.

**Cost.** A revoked process that nobody stops pings the replicas, registers every 0.4 s, and stays in `status` as a note.

**Tests.** `a_recovery_hears_a_node_that_old_disks_have_called_revoked`, with and without a restart, and `known_issue_a_node_that_alone_remembers_…`, in the simulator's scripts.
