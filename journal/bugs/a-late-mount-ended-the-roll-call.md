# A late mount ended the roll call

**Found by** a model's audit of weakened promises, and then shown on real processes of 0.7.0. 0.6.0 had it too.

**How it showed.** The replicas and one node came back on snapshots. The only other node with the last write started before its volume was mounted. The empty folder answered the roll call, and the older value was served with no admin's step.

**Cause.** An empty or old `data/` was an answer, and a key node had nothing outside it to tell that from a lost disk.

**Fix.** A key node keeps a note as a replica does, with the term, version and epoch of the last block that it has synced. If its folder is behind that, it tells a roll call or a plain recovery of the noted version, as it does for a log that it can read but not open. They go on only if the registry or another member has that much. If the registry lacks the noted epoch or term, the node gives a roll call no answer. A node without a note makes one with its first block.

| Option | Why not |
|---|---|
| Note only that a folder once existed | The folder beneath a mount point is often an old copy, since the node catches up in it at the first late mount |
| A folder that is behind never answers | One lost disk and a power cut would then need an operator, without any rollback |
| Copy the file `mark`, and object with it | A stranger whose `data/` is moved away would go on objecting. And the mark lacks writes that were only stored |
| Note only anchored blocks | A lost disk would then never hold anything up. But a node can store an acknowledged write, and be cut off before it hears of the anchor |
| Sync the note before each ack | A second disk would be on the path of every write, and could hang it |

**Cost.** Two threads, up to 100 small writes a second and one sync. If a power cut under load takes the disk of the only node that had stored a block, the cluster waits until its note is deleted or the admins excuse it.
The note is synced once a second, so a power cut can take its last second. A host that restores the note too is not noticed.

**What a second model's test found in that fix.** I had compared the noted term with the new branch's, which has leapt past every term. So an earlier term's stray tail with a higher version passed for the noted write. The node is now silent if its term is past the registry's last, or may have ended another.
And a recovery was told only of the noted writes, so it undid a noted revocation. From format 8 the node names the epoch too.

**Tests.** `a_folder_that_is_behind_its_note_answers_neither_a_roll_call_nor_a_recovery`, `a_volume_that_is_gone_for_good_is_given_up_with_its_note`, and the node's rule tests in `fence/notes.rs`.
