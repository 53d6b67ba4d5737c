# A recovery left a disk shut that it could have opened

**Found by** the simulator's disasters, in one seed of 20,000 (18950).

**How it showed.** A release was revoked, which gave the disks new keys. Four seconds later the registry lost its disks, and two of three nodes went back to before those keys. The third lost its files `view`, `keys` and `secret`.
`recover --accept-empty` ended without a word, and the cluster served without a write that was whole in the third node's log.

**Cause.** Only `view` and `keys` lead to a disk's keys. Without them the node read its older files, and reported those as all that it had.

The trust model listed this as a limit, so I first expected to excuse it in the oracle. [The argument](witnesses-that-cannot-speak.md) is that the node sees only files of noise, which any host can plant.
That holds at an unattended start. But disk keys go by a counter, and a recovery may raise that as it likes.

**Fix.** A recovery that hears a node without a view raises the keys' generation to eight above that of the view which it adopts. The node then reads its files, and counts as any other. The oracle is unchanged.

| Other option | Why not |
|---|---|
| The node reports files that no key opens, and the recovery then needs `--accept-loss` | I built this first, as commit 942719ad. It took two new fields, and saved no write. Ordinary seed 194 then waited for ever: one host had given its node a peer's disk just before a power cut |
| Raise the generation only for a node that reports such files | It spares a rare change of keys, for those two fields, and would not work at format 4 |
| Raise it outside a recovery too | One host could then change every disk's keys without end |
| Seal the note into each store file, under the platform's key | The node could object at an unattended start too. But it is a new layout of the store, for one more copy that the same damage can take |

**What stays.** Such a node still can't object outside a recovery. Nor does a guess find a forgotten guard, which a change of admins or replicas makes, or more than eight generations.
A node that has saved a new view under the old registry gets no guess. The last option above would end all of these, so they are a known issue, and no longer a limit.

**Two gaps in the fix,** which a model reader found. A node that first answered after the adoption changed nothing that the cached merge depended on, so it got no keys.
And the eight keys go also to a release whose revocation was forgotten. A later recovery that learnt of it took the higher of the two counters, and left that release the live key.
An adoption now goes past the last key of each view that lacks one of its revoked releases or dismissed keys. Both have tests in `registry/tests/rules/witnesses.rs`.

**Cost.** A recovery beside an empty disk or a new node changes every disk's key once, as a revocation of a release does. Each later admission then has eight more keys, of 32 bytes each. No change of format.

**Test.** `a_recovery_opens_a_disk_whose_keys_every_server_has_forgotten`, in the simulator's scripts.
