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
- An always-on trail fills a disk, and a full disk stops a node from storing blocks. Hence the 1 GiB cap. What the cap
  deletes is reported as missing, since `verify` cannot know that it was the node that deleted it.
- `verify` expects every node's trail by default. Checking only the files that it is given would pass a deleted folder.

## Cost and limits
With the trail on, a node gave about 190,000 reads of 1 KB per CPU-second over frames. The trail was never switched off, so
its own share is not known. Records are not written ahead of answers: a host that kills a node takes the last moment's
records with it, unseen. Closing that gap needs the registry to see each record before its answer leaves, which is
another round trip for every read.
