# One app's lost record stopped every app

**Found by** a model, as a tester. It is what [an earlier fix](one-lost-record-stops-all.md) left.

**How it showed.** With every copy of one record damaged on every disk, all apps' reads and writes failed until a backup was restored.

**Cause.** One digest covers all apps, so a node knew that something was wrong, but not whose.

**Fix.** Beside the XOR of all records' digests, a node keeps a *locator*: the same sum with each term multiplied by its app's id, in GF(2^128). If one app is wrong, the locator is off by that id times what the digest is off by, the *residue*.
Once pooling has failed and a majority say that they lack records too, the node writes that app off, as it would a lost value. It is whole while its digest is off by exactly that residue.

An earlier sketch put the locator in the header, and the write-off in a block that changes the digest. Two things made both needless:
- Blocks already say what each effect does to the digest. So each node follows the true locator by itself, and seals it into the frame of each applied header. Headers, anchors and the registry are unchanged.
- "This residue is a sum of that app's records" is true of every state. So it can be saved, and told to a joiner, and no replay of it does harm.

Blocks so keep the true digest, and nothing is decided for good. Nodes that have written an app off compare records with a peer every 2 s. From one that lacks the app too they take only newer records, and none if their own already have the right digest. So a disk that returns far behind keeps its record, and mends the rest.

**The first fix missed deletes,** as a model found as a tester. The union of two disks' records has every key that either has missed the delete of, so no digest matched. The keys that only one side had are now noted, and the digest says which of them go, as in pooling.
The same tester showed that pooling sought only the exact digest, so later damage to another app stopped all. It now also tries without the lost app.
And a whole disk mended only its own region, since near peers are asked first and these answered without failing. Each comparison now keeps to one peer, drawn from all.
In disaster seed 401577, a node with an old whole state copied over it, and `status` no longer named the way back to that. Now it does.

**What was weighed.** A backup could have failed meanwhile, but then the other apps would have had no backups and no way out. It leaves the app out, and holds it as revoked, so that a restored cluster does not call its secrets absent.
An order that accepts the loss in place would save the move to a new cluster. It is a new feature, and was left out.

**What is left.**
- Lost records of two apps still stop all. Each further app takes two more sums, and wide damage takes any number: `known_issue_damage_to_every_copy_of_a_record_on_every_disk_stops_all_writes`.
- A node has no locator after a jump until its copy ends, nor for a block that it lost before applying it. One node with a locator is enough.
- A returning disk that had only stored the block, and is too far behind to replay, sets it aside and copies.

**Cost.** Format 6. Each block takes 18 more bytes in the log, and one multiplication for each run of one app's effects. After a copy a node walks its index's leaves once. None of it was timed.

**Tests.** `store/tests/store/lost_apps.rs`, the simulator's `disk_faults::lost_apps`, and `kedge/tests/lost_records.rs`, which follows the manual's way out on real processes.
