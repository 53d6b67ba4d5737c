# The store: every rule

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/storage.md) is the one that is kept up to date.

A key node keeps an encrypted, append-only log on disk, and an index of every record in memory. It does not trust the disk.
It also keeps up to 16,384 recently used seeds of named keys in memory, until it next removes a segment.
Each *block*, or batch of writes, carries a *digest* of the whole state after it, and the node answers only from an index that has that digest.
The registry says whether that block is the newest.

The log is a series of files called *segments*. A *checkpoint* is a saved copy of the index. A *record* is one key's entry in the index, and a node is *whole* if it lacks no record or value.
The [architecture](architecture-in-detail.md#words) defines the other terms.

Operators need the first five sections: [disk size](#disk-size), [full disks](#full-disks), [volumes](#volumes), [lost values](#lost-values) and [lost records](#lost-records). The rest describes the store, whose code is in `crates/store`.
[Performance](performance.md) has its figures.

## Disk size

Allow 1.6 times the size of the kept values, 200 MiB more, 1 GiB for the audit trail, and room for [others' trails](../../docs/operate/audit.md#nodes-that-come-and-go). Secrets of under about 500 bytes need a higher multiple, since
each value also takes its name and about 50 bytes, and each key its share of the checkpoint.

## Full disks

Each node measures its disk every second. Of what its store has and what is free, it keeps back an eighth (at most 8 GiB)
and room for a second checkpoint. Four fifths of the rest is its *capacity*, and the last fifth is for garbage. As the disk
fills, checkpoints and compaction come sooner, and segments and the recent blocks shrink. Compaction takes on only segments whose values fit in what is free. When the disk is almost full, it moves 512 KiB for each sync, and waits until the files that it has emptied are removed. The [audit trail](../../docs/operate/audit.md) grows to
1 GiB whatever the disk's size, and the capacity falls as it does.

Writes are limited by the cluster's *room*: the unused capacity that at least two thirds of the members have.

| Request | Refused, as `quota_exceeded`, once the app's data is over |
|---|---|
| A write that adds data | 4 times the room |
| A write that replaces as much as it adds | 16 times the room |
| Any other write but a delete that has an `Idempotency-Key` and would change nothing, since its answer is stored | 16 times the room |
| A delete that has an `Idempotency-Key` and would delete nothing | The same, once the app has 100,000 more keys than when that began |
| Any other delete, a read, a derive | Never |

So the largest app is refused first, and alone gets four fifths of the capacity. Deletes give the room back within seconds, unless the app [keeps deleted secrets](../../docs/use/versions.md#undoing-a-delete): shorten that time then. So do an app's [expired secrets](../../docs/internals/time.md), at its next dated write once its data is over twice the room.
`kedge status` names the nodes that are short, and says when the quotas promise more than the capacity. The metrics are
`kedge_disk_room_bytes` and `kedge_disk_used_bytes`.

A node holds some room in files, in case its disk does fill, because it is smaller than the others' or something else fills it. This *ballast* is 8 MiB for the log in `data/ballast`, and room for a checkpoint and one segment in `data/ballast-spare`.
The second takes no more than a checkpoint and a 16th of the disk, and counts as free. On a full disk, checkpoints and compaction borrow from it and give back what they free, so reads, deletes and expiries go on.
Whatever fills the disk can take some at each turn, if it writes without pause. A node whose ballast is gone refuses reads until it has space again.
It also holds 32 inodes, as empty files in `data/ballast-files`, and a disk with fewer than 32 others counts as full. A ballast that a copy has left with holes is reserved again.
On a file system that can't reserve room there is none, and the node's log says so. A snapshot that shares the ballast's blocks keeps them from being freed.

A node that copies a state for which it has no room beside its old one gives up the old one first, and asks for no more at once than fits. It takes no new blocks while they would leave too little for compaction.

A node can still get stuck, if its disk is too small for the data, was filled before it had its ballast, or is filled while it must copy or the others admit puts.
It never empties its own store, which may hold a value's last copy. `kedge status` names it, and says whether the others have all the data. If so, stop it,
move all but `audit*` out of its `data/`, and start it. Keep what you moved until it serves.

## Volumes

When a volume is mounted late or detached, one path has led to two folders. A server can't know which of them its next start will see, so it doesn't guess which is the true one. Two rules keep a
mount from giving a wrong answer.

**A process has one folder.** A key node or a replica opens `data` once, and works through that handle. Ten times a second, and before each answer at `/readyz`, it checks
where the path leads. If that is another folder or none, it logs that and re-executes itself, under the same process id. To the
cluster this is a crash and a restart on another disk, which may be old or empty.

**A replica notes how far its log has got, outside `data`.** The registry checks the key nodes' disks, but after a power cut nothing
else could tell that all the replicas have started on old copies. The *note* is the file `reached-SLOT` beside the trust root, or in
[`note_folder`](../../docs/reference/configuration.md#registry-replica). It holds the log's [rank](registry-in-detail.md) twice, of which the lower counts. It follows each sync of the log within about
10 ms, and is synced each second. At a [cold start](registry-in-detail.md#cold-start), a log that is behind its note counts as empty.

| What changes | What happens |
|---|---|
| One server's folder, running or over a restart | It catches up from the others. A key node whose volume was detached copies the state onto the disk beneath. |
| Most replicas' folders | There is no quorum, and `status` names the slots. The cluster goes on by itself once the right folders are back. If they are gone for good, run `kedge recover`. |
| Every key node's folder | They refuse until a folder with the anchored data is back. |
| A note is missing, damaged or another cluster's | The replica trusts its log, and writes a new note. |
| A note can't be written | The replica runs and logs a warning, and `status` names it. After a restart it counts as empty until it has caught up. If most replicas are like that, each power cut needs `kedge recover`. |

To change volumes, take one server at a time, and wait for its `/readyz` before the next. A key node's audit trail stays on its old volume, so first
[export](../../docs/operate/audit.md#export) it or copy `data/audit*`. For a registry of one replica, stop it, copy
its `data`, and start it. The systemd unit waits for a volume that is mounted at `data`; if you move `data`, change its `RequiresMountsFor` too.

Keep a replica's note out of the snapshots of its data. If most replicas' notes go back with their logs, only
[the key nodes](rollbacks-in-detail.md#which-rollbacks-are-noticed) can notice. The same holds for a copy from the last second before a power cut.

Stop a key node before you copy files into its folder. It would go on beside them, and remove those that its own checkpoint supersedes.

## Lost values

A node repairs a damaged value from its peers. A value that a majority of members lack is *lost*, and the cluster goes on without it. Only reads of that value fail, as `unavailable`, and `kedge status` says what is missing.
A read by prefix stops before it, and the next page fails and names it.

- The value comes back with any disk that has it. Otherwise write the secret again.
- `status` reports it for as long as the secret's history keeps that version. To clear that, delete the secret, or destroy the version.
- A silent member may have the last copy. So it keeps its slot, even if it is revoked, until `kedge node remove --accept-loss`.
- If most members are gone for good and the rest lack a value, remove them with `--accept-loss`. A majority of the rest is then enough.
- If the value is an idempotency key's stored answer, it is dropped once the key has expired. The key stays, and a repeat gets 504.

## Lost records

If a record is damaged on every disk, nothing says which key it was, so any of that app's secrets could be old or missing. The nodes can still tell which app it is.
Once a majority of members lack records, they go on without that app: its reads and writes fail as `unavailable`, also through shares, and nothing of it expires or is erased. Its derives go on, and other apps are served as usual.
`kedge status` names it, and silent members keep their slots as for a lost value. Each node keeps its damaged files in `set-aside/copy-…+damaged`.

The app comes back when a node starts on any `data/` that has applied the record, however old, and also if a recovery gave up its later writes to other keys. If several creates or deletes are lost, that disk must have missed no more than about 30 of the app's others. If there is no such disk:

1. Stop the other apps' writes, and take a [backup](../../docs/operate/backup.md). It leaves that app's data out, and holds the app as revoked.
2. Restore it as a new cluster.
3. There, run `kedge app restore`, and then `kedge restore --app` and `--key` with an earlier backup, before that app's clients move.

A node whose state was older but whole keeps that in `set-aside/copy-…` too. [Going back to it](../../docs/operate/recovery.md#going-back-to-a-state-that-was-set-aside) needs no backup, but gives up every app's later writes.

If records of several apps are lost, or the last block whole, the nodes refuse all reads and writes until such a disk comes back or a backup is restored. They go on deriving.

## Writes and reads

A block is appended to the log as it was received. The job that runs the next fsync encrypts it, and the node then acknowledges it. Once the block is
anchored, its *effects*, the changes to records, go into the index all at once. A block also gives each effect's *shift*, its change to the digest. A
node whose index has the parent block's digest just applies those, and any other node hashes the records.

For each key, the index holds every kept revision's number, version and times, and its value's length,
keyed hash and place on disk. A read is one lookup, one `pread` and one decryption. A value's encryption is bound to its hash, so old or
foreign bytes fail to decrypt.

A failed write or fsync leaves its frames in memory, where reads still find them, and is tried again. With 128 MiB
waiting, the store asks for no more blocks.

A read error may be temporary, so the store does not conclude that the data is gone:

- The value keeps its place, which is read again twice a second. Meanwhile it is fetched from a peer. A value with no known place is searched for in the node's own segments.
- No segment is removed while it may hold a missing value, so a disk that is short of room is repaired a segment at a time. If its index is damaged too, peers must first show that they have every value whose place is unknown. No file is removed while records are missing, unless the disk needs the room for a copy.
- A starting node that can't read its files tries again each second. It gives up and copies from peers after 5 s if a majority is storing blocks, or after two minutes if only a few reads fail or a peer has the whole state. It can so do without one file that it can't open or sync, which it later moves to `set-aside/unread-…`. But while the cluster [waits for its log](rollbacks-in-detail.md#the-roll-call), it keeps trying.
- If one of its own reads has hung for 15 s, a node refuses clients' reads and writes.

## Copy and repair

A node that is behind replays the blocks that it missed, if a peer still has them. It asks many peers at once for runs of about
1 MiB, applies them in order, and stays whole. Otherwise it jumps to an anchored block and copies the state, as a joiner does.
A jump drops its earlier blocks. So it never jumps while a majority may depend on its acks, nor on the word of a peer that is itself copying.

While its digest differs from the applied header's, it asks peers about ranges of keys. A peer cuts a range into 16 parts and
gives each part's digest, and only parts that differ are followed. What it then asks for depends on what it has there:

| The node has | It gets | And |
|---|---|---|
| Under an eighth of the records | A *span*: the records with their values | A job writes the values to a segment of their own, and builds that part of the index |
| A state that is thousands of versions old | A span of what is above that version | A second pass finds the deletes |
| Nearly the same | A list of a small range | Then it fetches each value that has no place on its disk |

A record with over 56 MiB of values comes without them. Every value is checked against its record's hash, and the copy ends only when the digests are equal. New blocks are applied
throughout. A key that one of them wrote is already right, so no reply may change it, and a deleted key stays deleted.
What arrives goes to disk, so a copy resumes after a crash. A node with damaged values still serves the others to
its peers. Joiners begin at different keys, and one that keeps up with its own copy gives its region's other joiners the ranges
that it has.

| Limit | Value |
|---|---|
| On its way to one node | 24 MiB at first, up to 96 MiB while answers take under 1.5 s, and down to 6 MiB |
| From one peer | 24 MiB. Members that store new blocks in time are asked first, and of those the node's own region. For a span, that region's joiners count too |
| Before a question is given up | 5 s, or twice as long as large answers take, unless that peer has since stopped storing blocks |
| Answers that a source reads at once | 2, outside the protocol's thread. Each waits for a quorum check that started after its question |

A serving node that finds damage goes on answering clients, unless more than 256 values are missing at once. Only reads of
those values fail, as `unavailable`. Until it is whole again it can't be the sequencer, and its acks count in no majority of members.

If every node has lost some records, no node is whole enough to copy from. A member then *pools* its records with those of up to four peers at the same
block. Of two records the newer is right, and the block's digest tells a lost key from a deleted one. Nothing changes unless the
outcome has that digest. It takes three nodes if the lost blocks hold many deletes.

A block that no majority has stored yet is still carried by the registry. A node whose peers have lacked something for 3 s takes the
records and values that it needs from those blocks, even if it has applied them or jumped over them.

A stored block with a damaged value waits 2 s for a whole copy once it is anchored. Then the node applies its records, and lacks only that value.

## Upkeep

| Job | When | What it does |
|---|---|---|
| Checkpoint | The log has grown by twice the index's size (at least 16 MiB, and 32 times the blocks in flight), or by changes to an eighth of the records (at least 200,000) | Saves the index while writes go on. A restart loads it and replays the log from where it began, on up to 8 threads. Its first frames are written twice, and it has parity from which a damaged frame is rebuilt. |
| Echo | About 0.3 s after a block, and again once the log is 4 KiB further | Writes the records that the block changed once more, so that a lost block costs only its values. A flood of over 20,000 writes a second, or 8,192 keys at once, gets a checkpoint instead, within a minute of its end. |
| Compaction | There is more garbage than data in use, and over 16 MiB. Sooner if the data take over a seventh of the disk | Moves the values out of the emptiest segments, then removes those. |
| Turnover | Every hour, from two hours after a start | Compacts the oldest 160th of the segments, whatever they hold. So a deleted or destroyed value leaves the disk within a week of running without a restart, unless its segment may hold a missing value, or was set aside. |
| Audit | Every second, and for the written segment after each fsync | Checks that each file is still there, the same file, and of the right length. Removes stray `log-v1-` and `index-v1-` files. |
| Scrub | 2,560 values a second, with 10 s between passes | Hashes every record and reads every value, then every frame that a restart would need. |

The last 262,144 applied blocks are kept for peers that are behind, up to an eighth of the values' size or 64 MiB.

## What a host can do

| The host | The store |
|---|---|
| Rolls the folder back | Opens as the older state, under that state's header. The node catches up before it serves. |
| Alters a value | Fails the read, and fetches that value. A start checks the replayed log and 16,384 more values, or 1,024 if there are more secrets than that; reads and the scrub find the rest. |
| Alters another frame | Skips it at a start, and fetches the records that differ. If the scrub finds it first, writes a new checkpoint. |
| Removes, truncates or replaces a file in use | Stops counting as whole, moves what it can still read, fetches the rest, and writes a new checkpoint. |
| Mounts a volume on the folder, detaches one, or moves the folder | [Starts again](#volumes) in whatever the path now leads to. |
| Mounts the same volume again | Opens each file anew once it has failed. |
| Deletes the folder | Makes it again, and saves its state there, since the process may hold the last copy. |
| Splices in old files | Uses what verifies. The digest then says what must be fetched. |
| Plants a link or a pipe | Takes it for a missing file. Nothing under `data/` is followed as a link, so a folder there that needs a disk of its own must be a mount. |
| Plants a hard link | Neither writes through it nor exports it. |
| Plants another node's files | Moves them to `set-aside/unread-…`, once it has caught up without them. It deletes only files that it made, and that a later checkpoint of its own covers. |
| Clones the folder | Never writes to a file from an earlier boot, so no nonce is used twice. |

A host sees the sizes and times of writes, and which offsets are read.

## Sizes

| What | At most | What takes it | Test |
|---|---|---|---|
| A view | 75 MiB, with every limit reached | A sealed file: 256 MiB | `server/tests/sizes.rs`, `outages::the_largest_view_is_read_back` |
| The registry's state | Two views, 4 MiB of carried blocks, and its records | A link: 256 MiB | `server/tests/sizes.rs` |
| A block | About 1 MiB of writes, and 1 MiB of expiries | A link, and a frame: 256 MiB | `lifetimes::long_histories_that_expire_together_make_no_large_block` |
| An answer of a copy | 4 MiB, and one record with up to 56 MiB of values | A link | `store/tests/store/sizes.rs` |
| An answer to a client | 1 MiB of values, and 2,000 names | A client's frame: 2 MiB | `server/tests/sizes.rs` |
| A piece of a backup or an audit export | 4 MiB | A link | Cut where it is made |

A link that is given more logs an error, and counts the message as dropped.

## Formats

Integers in headers are little-endian. Encoded values are a format version byte, then postcard.

**Names.** A segment is `log-v1-ORDER-SALT-TAG`, of about 64 MiB. A checkpoint is `index-v1-ORDER-SALT-TAG`, and ends in
`.new` until the log is durable past all that it contains. `ORDER` has ten digits; a checkpoint's is that of the first
segment to replay. `SALT` is 16 random bytes in hex. Keyed BLAKE3 of the name before `-TAG`, under the node's disk key,
gives the file's AES-256-GCM key, its tag, its frame marker and its id. The tag tells which generation of key made the file.

**Frames.** Both kinds of file are a run of frames. Each sealed item's nonce is its offset in the file.

| Bytes | Field |
|---|---|
| 8 | The file's marker, by which a reader finds the next frame after damage |
| 4 | Length of the sealed frame |
| 4 | Length of the sealed values |
| any | The encoded frame, sealed with the 16 bytes above as associated data |
| any | Each value, sealed with its keyed hash as associated data. After a hash of 4 bytes come the length of its writer's name, 3 zeros and its version, little-endian |

| Frame | Holds | Values |
|---|---|---|
| `Block` | A header, its records and deletes, its receipts, audit records and shifts | One for each put that brings a value |
| `Applied` | An anchored header, to which the state moves through whichever ancestors are stored. From format 6 also the state's *locator*, which is the sum of each app's digest times its id in GF(2^128), and the app that is written off | |
| `Merged` | Records and deletes from a peer, or an echo | |
| `Values` | Keys, versions and hashes, from a peer or from compaction | One for each, or none if it lists what could not be read |
| `Spliced` | A range of keys, and the index's leaves for it, from a span | |
| `Loose` | Versions and hashes, in a segment of order 0 that no restart replays | One for each |
| `Start` | A checkpoint's applied header, and the places of recent blocks | |
| `Leaves` | About 16 KiB of a checkpoint's index | |
| `Parity` | The XOR of up to eight `Leaves`, four apart, with their offsets | |

**Records.** An effect carries its key's whole record, and at most one new value. A record that format 1 can hold has
format 1's bytes and digest, and a leaf of such records is saved in format 1. Format 2 adds numbers, times, deleted and
destroyed revisions and settings, and keeps 4 bytes of a value's hash: the version, which its seal then binds too, identifies the value, and
the hash only guards against a mix-up. Format 3 stores the writer's name after each value, and counts each revision's
number, version and time from the one before, leaving out what has not changed. A record to which only puts have happened, with no
lifetime and no settings, is decided, sent and applied in those bytes, without being decoded.

**Sealed files**, such as the node's copy of the master secret, are an encoded 16-byte salt and then the content, sealed
with AES-256-GCM under a key from that salt, with the file's name as associated data. They are replaced by a rename, and have at most 256 MiB.
