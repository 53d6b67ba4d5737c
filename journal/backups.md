# Backups that only m of n can open

The master secret could not be replaced, and had no copy outside the key nodes' disks. Those open only with their platform keys and
the registry's root, so a copy of a data folder was no backup either.

## One height, while writes go on
The index is changed in place, so a scan of five million records sees many heights.

| Option | Why not |
|---|---|
| Clone the index under its read lock | Hundreds of MB of copying while blocks wait, and twice the memory |
| Leaves behind `Arc`, copied on write | Every write pays, also when no backup runs, and it ties the backup to the index's layout |
| Scan loosely, then append the blocks since | The file is no longer sorted, so increments can't be merged as streams; and the node may drop those blocks |
| **Before a block is applied, hand each open snapshot the records that it changes** | Chosen. Costs a lock when no backup runs, and memory only for changed keys that are still unread |

The old record comes with its hold on the segment's file, so compaction can delete that meanwhile. Copies and repairs change the index
without a block. Rather than hook each, the snapshot XORs the digests of what it has read, and fails unless that is the header's.

## The file
- **Records, not segments.** The store's layout has changed in each format. A record in the wire encoding is frozen already, and new fields
  and spaces travel without a change here.
- **The node seals; the job only copies.** So a job's key opens nothing, and its machine need not be guarded.
- **The node checks the escrow back to the trust root.** The view is the registry's word, and whoever can sign as the registry could
  otherwise name themselves the only holder. My first design stored a default escrow in the first log. Sealing to the admins' own
  Ed25519 keys (as X25519) replaced that: it follows `admin set`, needs no step after an upgrade, and each person has one public key.
- **Anyone can encrypt to public keys**, so a forger could plant a backup with a secret of their own. The contents' key therefore mixes in the
  master secret, whose hash is in the label and in clients' certificates.
- **A share is of one file's key**, not of a long-lived escrow key, so a restore uses up nothing, and holders' keys stay at home.
- `vsss-rs` refuses a threshold of one. There each share is the key.

## Increments
There are no tombstones, so an increment must say what is still there. A list of versions would be smallest, but rests on each record
having a version of its own. Front-coded names rest on nothing. After a recovery that lost writes, an old record can be back that the base
did not have, so a base counts only in its own era.

Names made one change among 10 million secrets a file of 368 MB. So each backup now ends with an outline: tags of its keys, in about 4,096 stretches that are cut where a keyed hash of a key says.
A stretch that the base has too is counted, and not named. The reader checks the key at which each run ends.

| Option | Why not |
|---|---|
| Tombstones in the store | Every node would keep them for a backup that may never come, or an increment would fail once they are gone |
| The node reads the base | Only the escrow holders can open it |
| A sketch from which the restore works out the deletes | Smallest, but it can fail to decode, and would do so only on the day of the restore |
| Tags of keys and versions | An overwrite would then have its whole stretch named, although versions already tell of it |
| Stretches of a fixed mean length | The outline would outgrow the 128 KiB that a node takes from an admin |

A tag covers the key before its stretch too. Otherwise two stretches would pass for neighbours after all between them had been deleted.
A model tester measured it among 2 million secrets with random names, whose full backup has 184 MB: 50 KB after one overwrite, 61 after one creation, 67 after one delete, and 31 MB after 1,000 creations. Ten million were not tried.
The node still walks all its records, so an increment is smaller, and no quicker. Thousands of scattered creations or deletes touch most stretches, and it is then as large as before.

## Speed
The first run copied 200,000 secrets in 4.5 s, which would have been 110 s for five million. The data was on tmpfs, which I take to refuse reads that must not wait, so
every value counted as cold, and 16 threads were started for each 512 records. With pages of 8 MiB, a million took 4.5 s there. Both runs were unoptimised builds on a busy machine.
Five million took 27 s in a release build: see `docs/backup.md`. A disk that is truly cold has not been timed.

## Restoring
Feeding the records through the sequencer would take a new kind of write, a way to hand a secret to a cluster before its genesis, and
four minutes at the 21,000 writes a second that three regions then gave. Instead `restore` writes the first members' disks and the registry's first log itself. No server has
any code for it: they boot as after a power loss, and the others join as ever. The price is that the machine sees the secret. The holders
who meet there could read it anyway.

The restored cluster has a new trust root. Keeping the old one would spare clients a new profile, but the backup would have to hold the
registry's root, and two clusters could then both prove that they are the one.

Putting back one app is a client's work, with conditional writes, so quotas, roles, watches and the audit trail see it as they see any write.
