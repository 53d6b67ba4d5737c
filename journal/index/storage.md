# Storage and catching up

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [The store: every rule](../evidence/storage-in-detail.md) | 0.7.0 | current |
| [One folder for each process, and a note outside it](../one-folder-and-a-note.md) | 0.5.0 | current |
| [A node's disk and its join are enums](../disk-and-join-states.md) | 0.5.0 | current |
| [Compact later while the disk has room](../compact-later.md) | 0.5.0 | current |
| [A node that is behind reads through a member](../borrowed-reads.md) | 0.5.0 | current |
| [A stuck disk is emptied by hand](../a-stuck-disk-is-emptied-by-hand.md) | 0.5.0 | current |
| [When every store is damaged](../pooling-damaged-stores.md) | 0.3.0 | current |
| [Full disks](../full-disks.md) | 0.2.0 | current |
| [Catching up by bytes](../catch-up.md) | 0.2.0 | current |
| [A large store: opening it, and its memory](../a-large-store.md) | 0.2.0 | current |
| [The storage engine](../storage-engine.md) | 0.1.0 | current |
| [Copying the state](../state-copy.md) | 0.1.0 | current |
| [The join window](../join-window.md) | 0.1.0 | current |
| [Derives before the data](../derives-before-the-data.md) | 0.1.0 | replaced by [A node that is behind reads through a member](../borrowed-reads.md) |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [A block had several first bytes](../bugs/a-block-had-several-first-bytes.md) | 0.8.0 | current |
| [Stores that opened slowly stopped the cluster for good](../bugs/slow-stores-stopped-the-cluster.md) | 0.7.0 | current |
| [A disk without inodes stopped reads, with no warning](../bugs/no-inodes-stopped-reads.md) | 0.7.0 | current |
| [A joiner could throw away every copy of a large view](../bugs/a-joiner-threw-away-every-view.md) | 0.7.0 | current |
| [A ballast with holes was trusted](../bugs/a-hollow-ballast-was-trusted.md) | 0.7.0 | current |
| [On a filled disk the ballast only ever shrank](../bugs/the-ballast-only-ever-shrank.md) | 0.6.0 | current |
| [One file that could not be synced kept a node down](../bugs/one-closed-file-kept-a-node-down.md) | 0.6.0 | current |
| [One app's lost record stopped every app](../bugs/one-apps-lost-record-stopped-the-others.md) | 0.6.0 | current |
| [New blocks filled the disk of a node whose copy got no answer](../bugs/new-blocks-filled-a-copys-disk.md) | 0.6.0 | current |
| [Keyed deletes ran out on short disks](../bugs/keyed-deletes-ran-out-on-short-disks.md) | 0.6.0 | current |
| [Expiries filled short disks, and stopped every app's reads](../bugs/expiries-filled-the-disks.md) | 0.6.0 | current |
| [Expired secrets got new ones refused on short disks](../bugs/expired-secrets-held-the-disks.md) | 0.6.0 | current |
| [Compaction filled short disks, and freed nothing on full ones](../bugs/compaction-ignored-the-room.md) | 0.6.0 | current |
| [A survivor that had missed a write asked the dead first](../bugs/a-survivor-asked-the-dead-first.md) | 0.6.0 | current |
| [Without hard links, a returning node filled its own disk](../bugs/a-returning-node-could-not-set-aside.md) | 0.6.0 | current |
| [A joiner withheld its acks, and said that it stored blocks](../bugs/a-joiner-hid-that-it-withheld-acks.md) | 0.6.0 | current |
| [A joiner that was cut from its region failed every read](../bugs/a-joiner-asked-only-silent-lenders.md) | 0.6.0 | current |
| [A read that hung in a compaction or a repair went unnoticed](../bugs/a-hung-compaction-went-unnoticed.md) | 0.6.0 | current |
| [A damaged index kept every damaged segment](../bugs/a-damaged-index-pinned-every-segment.md) | 0.6.0 | current |
| [A joiner with a slow copy said that data was missing](../bugs/a-copying-joiner-said-that-data-was-missing.md) | 0.6.0 | current |
| [A checkpoint that could not fit was drafted every second](../bugs/a-checkpoint-that-could-not-fit.md) | 0.6.0 | current |
| [Files that a node could not read came back with their key](../bugs/unread-files-came-back.md) | 0.5.0 | current |
| [`status` hid the step for a last member that lacks a value](../bugs/status-hid-the-step-for-a-last-member.md) | 0.5.0 | current |
| [A damaged folder took the place of a state to be set aside](../bugs/a-state-was-not-set-aside-twice.md) | 0.5.0 | current |
| [Servers moved under the mount point of a detached volume](../bugs/written-under-a-detached-volume.md) | 0.4.0 | current |
| [One lost value stopped disks that something else had filled](../bugs/write-off-stops-full-disks.md) | 0.4.0 | current |
| [A half-full disk with wide damage was never mended](../bugs/widely-damaged-disk-never-heals.md) | 0.4.0 | current |
| [A volume that was mounted late lost the writes that followed](../bugs/volume-mounted-late.md) | 0.4.0 | current |
| [What a copy could not write stayed, uncounted](../bugs/torn-copy-stays.md) | 0.4.0 | current |
| [A small file that could not be read was taken for a missing or foreign one](../bugs/small-files-taken-for-foreign.md) | 0.4.0 | current |
| [One damaged byte in each disk's checkpoint stopped a small cluster](../bugs/small-checkpoint-one-frame.md) | 0.4.0 | current |
| [On a slow link a node never caught up](../bugs/slow-link-never-catches-up.md) | 0.4.0 | current |
| [A returning node with a disk of the documented size never caught up](../bugs/set-aside-fills-the-disk.md) | 0.4.0 | current |
| [A joiner that was sent back kept a disk error for ever](../bugs/sent-back-joiner-keeps-its-error.md) | 0.4.0 | current |
| [Three ways in which room was miscounted](../bugs/room-is-miscounted.md) | 0.4.0 | current |
| [Each restart left a segment open](../bugs/restarts-use-up-the-files.md) | 0.4.0 | current |
| [A restart forgot a lost value, and let its last holder go](../bugs/restart-forgets-a-lost-value.md) | 0.4.0 | current |
| [A volume that was mounted again was never read again](../bugs/remounted-volume-is-never-read-again.md) | 0.4.0 | current |
| [Nothing checked that a node's records had the digest that it claimed](../bugs/records-taken-on-trust.md) | 0.4.0 | current |
| [Read errors that passed made every node erase its store](../bugs/read-errors-erase-the-store.md) | 0.4.0 | current |
| [`status` understated what the quotas promise](../bugs/quotas-promised-too-little.md) | 0.4.0 | current |
| [A node that caught up on a small disk filled it, and never recovered](../bugs/paused-node-fills-its-own-disk.md) | 0.4.0 | current |
| [One value that no disk had stopped every app for good](../bugs/one-lost-value-stops-all.md) | 0.4.0 | current |
| [Damage to the same place on every disk stopped all reads and writes](../bugs/one-lost-record-stops-all.md) | 0.4.0 | current |
| [`status` named no way out when no key node had the secret](../bugs/no-way-out-without-the-secret.md) | 0.4.0 | current |
| [A node with many bad sectors never opened beside a dead one](../bugs/many-bad-sectors-beside-a-dead-node.md) | 0.4.0 | current |
| [A lost value let its last holder be removed, and kept a survivor from going on](../bugs/lost-values-and-removals.md) | 0.4.0 | current |
| [A value that no disk had could not be replaced or destroyed](../bugs/lost-value-stops-its-own-cure.md) | 0.4.0 | current |
| [A damaged value in the very last block stopped all reads and writes](../bugs/lost-value-in-the-last-block.md) | 0.4.0 | current |
| [A key whose stored answer was lost kept the cluster degraded](../bugs/lost-key-answer-stays.md) | 0.4.0 | current |
| [`lost+found` passed for a state that was set aside](../bugs/lost-and-found-passed-for-a-state.md) | 0.4.0 | current |
| [One secret's history stopped every join](../bugs/long-history-stops-joins.md) | 0.4.0 | current |
| [Compacting long histories held up other apps](../bugs/long-histories-stall-others.md) | 0.4.0 | current |
| [A late volume was changed on the strength of another folder](../bugs/late-volume-erased-by-name.md) | 0.4.0 | current |
| [Joiners with very slow disks passed for ones that keep up](../bugs/late-acks-passed-for-keeping-up.md) | 0.4.0 | current |
| [Joiners with bad disks stopped a healthy majority](../bugs/joiners-cost-the-majority.md) | 0.4.0 | current |
| [A node whose reads hung stayed ready](../bugs/hung-reads-stay-ready.md) | 0.4.0 | current |
| [A node with a full disk asked for the same blocks without a pause](../bugs/full-disk-asks-without-pause.md) | 0.4.0 | current |
| [Disks that something else had filled took no delete](../bugs/filled-disks-take-no-delete.md) | 0.4.0 | current |
| [A copy crawled when only a far joiner had the state](../bugs/far-joiner-is-the-only-source.md) | 0.4.0 | current |
| [A failed read made the store forget where a value is](../bugs/failed-read-forgets-the-place.md) | 0.4.0 | current |
| [After one pause, a dead source held up a copy for minutes](../bugs/dead-source-holds-a-copy.md) | 0.4.0 | current |
| [A storm of joins that was short of CPU fed itself](../bugs/a-storm-of-joins-fed-itself.md) | 0.4.0 | current |
| [Revoking a node froze servers whose disks hung](../bugs/a-revocation-waited-for-a-hung-disk.md) | 0.4.0 | current |
| [A joiner with one unreadable file never asked again](../bugs/a-joiner-with-a-bad-file-stays-out.md) | 0.4.0 | current |
| [A mount that hung stopped derives](../bugs/a-hung-mount-stopped-derives.md) | 0.4.0 | current |
| [The store's random test failed once in a few thousand cases](../bugs/a-glance-past-a-damaged-checkpoint.md) | 0.4.0 | current |
| [A change of keys stopped nodes whose disks were full](../bugs/a-change-of-keys-stopped-full-disks.md) | 0.4.0 | current |
