# A node wrote under keys that the cluster had given up

**Found by** a model tester of the fix for [keys that no view led to](keys-that-no-view-led-to.md), in five ways.

**How it showed.**
- The replicas got the disks of an abandoned history with its own `admin set`. Every node objected, and `recover` kept the true history. After the next power loss no node could open the master secret.
- Nodes that ran on through `--accept-loss`, cut off, kept writing under a key that it had given up. A restart then lost writes that were acknowledged after the recovery.
- A plain `recover` carried out an `admin set` that an earlier one had given up, from a node's note. This one was new with the notes.

**Cause.** A node wrote under the newest key that any admission had brought, and never went back. But an admission comes before the node has checked the registry.

**Fix.** An admission's keys only open files. The key for writing, and the note, come from the last view that the node has checked. Until there is one, the secret stays under the key that it has, and the store writes nothing. When a checked view of a later era lacks
the noted keys, the node links its folder aside and starts empty, running or not. It does not keep the old files, since a later revocation makes their key again. A recovery passes over a note that its history has given up.

**What failed.** Both rules at first barred the way back to that folder: its node emptied itself again, and no recovery gave it the keys. So a node empties only once it hears a peer, and `--accept-loss` with one node alone takes that
node's keys, with any `admin set` behind them.

The fix also made a worse bug. With an `admin set` in both histories, `--accept-loss` could adopt the registry's, go on from disks that running nodes could still read, and so make every node set its data aside.
A disk whose keys the adopted view lacks now counts as not shown, so that recovery waits. [Taking the nodes' history instead](rival-admins-left-no-way-on.md) was tried, and undone.

**Cost.** A node whose keys were given up copies all the data again. A booted node reseals its secret one confirm later. Not timed.

**Tests.** `nothing_is_written_under_the_keys_of_a_registry_that_was_not_checked` and `a_disk_whose_keys_a_recovery_gave_up_is_set_aside_whole` in `node/tests/rules/branches.rs`; `an_admin_set_that_was_given_up_…` in the registry's.
