# An audit trail that its host can neither read nor cut

The trail lives on a hostile disk, must never stall a request, and must show every gap. Vault's users report the opposite
choice as a fault: a blocked audit device stops the service. The alternatives below were argued, not built.

## Who keeps the records
| Option | Why not, or why |
|---|---|
| In the data log | Every read would become a write, stored by a majority |
| In the registry | It would carry names, and 120,000 records a second in a cold start |
| **On each node, with the chain's head in the registry** | The head rides on the report that a node sends anyway |

A chain alone cannot show a cut tail, nor a whole boot's files gone. So the registry keeps one head for each boot, not
one for each node, for the newest 8,192 boots.

## Which head
The obvious head is the last batch that was synced, since a power loss then never looks like tampering. But the host
decides when a sync returns. It could hold the head still for ever and pass that off as a slow disk. So one thread seals
and reports, another writes, and the head counts what was made. The price: `verify` cannot tell a crash from a cut. It
says which records are gone and names both causes.

## Masking names
A keyed hash of each name, as Vault does, lets the host count how often one secret is read and by whom, and lets an admin
search only for a name that they already know. Encrypting whole batches hides both, costs one AES-GCM call a batch in place of a
hash a record, and authenticates the chain too. The key comes from the node's per-node key, not the master secret: the
registry can give it to an admin, and a broken node learns nothing of the others' trails. Each boot's chain has a random
id, which goes into the key, so a rolled-back disk cannot make a nonce repeat.

## Details that were not obvious
- A write is recorded where its outcome reaches the thread, not in the request's future. Otherwise a client could keep a
  write out of the trail by hanging up.
- An always-on trail fills a disk, and a full disk stops a node from storing blocks. Hence the 1 GiB cap.
- `verify` expects every node's trail by default. Checking only the files that it is given would pass a deleted folder.

## Writes' records travel in the block
Killing a node at its last acknowledgement lost the records of up to 250 ms of writes, and losing its disk lost them all.

| Option (argued) | Why not, or why |
|---|---|
| Sync the trail before the answer | A second fsync in every write, and the record still dies with the node |
| Records as keys in the replicated state | Joiners would get them, but each costs index memory on every node, and an admin would need the master secret to read them |
| In the block, copied by three nodes chosen by hash | Twenty times the retention on 60 nodes, but a spike's 140 nodes would take most records with them when they leave |
| **In the block, copied by every node** | About 90 bytes beside a 1 KB value. Any one surviving trail has them all |

The copy is made after the block is applied, so a crash can come in between. The store keeps 64 MiB of applied blocks, and a
boot reads those above the last version in its newest file. Holding back compaction until the trail has a block was the
alternative; it would let a stuck trail fill the disk. Each copy says which versions it accounts for, expiries included, so
`verify` can show that no write lacks a record even when whole trails are gone.

## Room for each app
With the oldest file deleted first, one client's reads of long, missing names displaced every other app's records in 20 s.

| Option (argued) | Why not, or why |
|---|---|
| A file for each app | 2,000 files to sync four times a second, and the host sees which app is busy |
| A batch for each app, removed whole | 130 bytes of header for each app in each quarter second, more than the records |
| Heavy apps in files of their own | An app just under the threshold still displaces the others, only more slowly |
| **One chain as before, and rewrite old files without the largest accounts' oldest records** | Requests pay nothing, and 0.1.0's files need no migration |

The hashes cannot vouch for a rewritten file, only the node's key can. So `verify` reports every stretch that it read from
one, and still tells that from a file that the host removed. The memory before the disk had the same fault: once full, it
dropped everyone's records. It now drops the largest accounts', and a failed write is tried again, where it used to be lost.
The old clean-up also deleted any `*.audit` file in the folder, whoever had made it.

## Cost and limits
With the trail on, a node gave about 190,000 reads of 1 KB per CPU-second over frames. The trail was never switched off, so
its own share is not known. Records are not written ahead of answers: a host that kills a node takes the last moment's
records of reads with it, unseen. Closing that gap needs the registry to see each record before its answer leaves, which is
another round trip for every read.
