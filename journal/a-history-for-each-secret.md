# A history for each secret

## Problem
The agent played Vault's KV v2 on a store that had two values for each name and a final delete. It copied deleted values
into ordinary secrets under `.vault-deleted/`. Ten small cases of Vault's everyday use all went wrong, most with a
success: `destroy` of version 1 destroyed nothing, because versions were log positions; `cas` after a delete was
reversed; any reader could fetch a deleted value; and a rollback turned `hunter2` into `{"value":"hunter2"}`.

## Where old values live
These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Each revision is a record of its own, beside a head record | Two keys in memory for every secret, though nearly all have no history to speak of |
| Old revisions move to records of their own when they are pushed out | The sequencer must either read the value from disk, or emit an effect that takes its place from another key. Checkpoints are saved leaf by leaf while writes go on, so after a power cut a replay could find neither leaf holding the place, on every node at once. |
| One record lists all revisions | Each write carries the whole list, about 35 bytes a revision. Hence the limit of 1,000. |

With one record, a value never changes key, and "an effect gives the key's whole record" still holds, so replay, copy
and compaction needed no change. A value is known by the version of the effect that brought it. A delete, an undelete and
a destroy are puts of the record that bring no value.

The index has four shapes of entry. A secret that was only ever put, once or more, stores no state, no second number and
no settings. Format 1's records are a shape of their own, and encode and hash as before: the byte that held the space
now chooses the layout.

## The shorter hash
Format 1 keeps 16 bytes of each value's keyed hash, a quarter or more of an entry. We asked what they prove.
- That bytes on disk are the right ones: the seal already does, since its key is the file's and its nonce the offset,
  and the place comes from an authenticated frame.
- That two states are equal: only anchored blocks reach the index, and a version is given out once.
- That a peer sent the right bytes: a peer is attested, and looks the value up by its version. A broken enclave has the
  digest's key, and could forge whole records even with 16 bytes.

So the hash is a second line against mix-ups, which no host can aim at without the key. Format 2 keeps 4 bytes.

A second reading found two of those reasons too strong.
- A place names its file by 32 random bits, and a host can gather files by restarting a node. Given two with one id, only the
  4 bytes stood between a reader and any value of that length at that offset. The seal now binds the version too, which takes no room.
- A version can be given out twice, after most of the registry's disks go back. A node from the losing side then keeps a wrong
  value if the name, version, length, second and hash all agree: one chance in 2^32 for each record that agrees in the rest.
  Nobody sees a hash, and adopting a copy compares only one pair for each write, so there is no birthday search. We accept that.

## Numbers across the upgrade
Our first plan numbered a format-1 secret's two values 1 and 2. But 0.1.0's agent has shown its users log positions as
versions, and they may hold them in a `cas` or a runbook; and deleted copies would have to be numbered in front of live
values. So old values keep those numbers, the count goes on from there, and only new names start at 1.

The agent moves the copies, not the sequencer: an old agent keeps working until it is replaced, and the sequencer reads no
disk. One write adopts a copy and deletes it in the same block, so two agents can't adopt it twice, nor bring back one
that was destroyed between their read and their write.

## Defaults
Keeping Vault's ten versions for every secret would let today's users' disks grow fivefold. A secret keeps two until
Vault's interface changes it.

## What comparing with Vault found
The test sends the same random requests to Vault 2.0.1 and to the agent. Reading Vault's source had not shown us that
- `"cas": null` means 0, where the agent took it for no condition and overwrote;
- a patch checks `cas` before it notices that the secret is deleted or has no versions;
- `oldest_version` becomes 1 a write before anything is dropped. We did not copy that.

Vault ignores `?version=1` on a delete, and deletes the newest. The agent refuses it. It ignores a `cas` outside
`options` with a warning, as Vault does, since some clients always send one there.
