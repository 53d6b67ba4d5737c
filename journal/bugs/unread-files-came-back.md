# Files that a node could not read came back with their key

**Found by** the simulator's disasters: seeds 4539, 11916 and 15664 of 20,000, on 9290ed2d, as "a value that was read can be undone".

**How it showed.** The message pointed at the marks, which were sound. Each disk opened at a *higher* block than the cluster had, from a history that was gone.

**Cause.** The node had data under later disk keys, and had lost both `view` and `keys`, which lead to those. The cluster had gone back to earlier keys. So the store passed over those files, the node copied the state, and the files stayed.
Disk keys go by a counter, so the next revocation of a release makes the same key again. The next open then prefers the old files, and the node forgets all that it has acknowledged since.
The oracle has every key, so it saw this before any node did. I first took that for the oracle's fault, but in 11916 that revocation had just happened.

A node already [set its disk aside](keys-that-no-view-led-to.md) for this reason, but only if its note told of such files.

**Fix.** The store says which files it had no key for. Once the node has a whole, anchored state on disk, it moves them to `set-aside/unread-…`.

## What I rejected
- Starting empty whenever there is such a file, as for a note. A stray file in each node's folder would then stop the cluster.
- Moving them at the open. A recovery may yet give the key, and they may be the only copy.

**Cost.** A node can't tell its own unread files from planted ones, so it moves those too. I missed that the ordinary seeds look for another cluster's files in the folder itself, and one in 25 failed until they looked in `set-aside` too.

**What stays.** If the node stops before the move and the key is made before it starts again, it opens the old files. That is one disk's rollback, which a majority masks.

**Test.** `files_that_a_node_could_not_read_do_not_come_back_with_their_keys`.
