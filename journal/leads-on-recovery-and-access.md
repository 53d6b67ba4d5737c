# Leads on recovery, upgrades, disks, rights and audit

Models that tested 0.5.0 left these as suspicions. A model took up those that would lose data, answer wrongly or stop service, at ab8e257f.
"Run" means on real processes: once and with no control, unless it says otherwise. "Read" means that the verdict rests on the code, the manual or this journal.

## Shown, and left
| Lead | Verdict |
|---|---|
| A refused `node remove` makes the next recovery need `--accept-loss` | Run: with two of five nodes dead, plain `recover` waits, since they "could have gone on". It ends without that order, unless the other three have restarted: the roll call then waits too. membership.md admits it |

## Fixed since
| Lead | Verdict |
|---|---|
| `recover --accept-loss` gave up writes, and named no loss | Run: it [now names](bugs/an-accepted-loss-was-not-stated.md) both unheard nodes, and says that their writes are unknown |
| A witness whose issuer is revoked in the old policy is silenced, and a plain `recover` passes over it | Run: it stopped the cluster, plain `recover` was still waiting after 20 s, and no older value was served. But `status` says that the node "waits for its turn to join" |
| So is one whose release is revoked there, or whose slot differs | Read: `state/hearing.rs` ignores slots' terms, and [hears a restoration](bugs/a-restored-node-was-not-heard.md) |
| Two retired replicas and one old copy make a registry | Run: no older value was served. It needs [an authority that has not gone back](bugs/retired-replicas-made-a-registry.md) |
| Seed 7002173 serves without a write | Read: it was [a real loss](bugs/a-recovery-passed-over-a-shut-disk.md) |
| A revoked and restored member loses its right to return | Read: [fixed at format 6](bugs/a-dropped-node-was-locked-out.md) |
| A host hides any length of audit records | Read: [now 3 s of reads](bugs/a-stalled-sealer-hid-reads.md). That `verify` exits with 0 is a known issue |
| A revoked issuer that is added again loses its audience | Read: the command takes it from the last listing, revoked or not |

## Ruled out
| Lead | Why |
|---|---|
| One unreadable segment blocks `set_aside` for good | Run with and without hard links, and after a kill between the copy and the bad sector. The node healed each time |
| A removed node comes back as a silent member | Run: six removals just after a kill, three of them after a short restart. `status` passed after each |
| A read with `batched_after` that finds nothing has no record | Read: each prefix gets one. A read by names alone that gives nothing gets none |

## True by reading, and left
| Lead | Why it stays |
|---|---|
| A missing note, or a copy from a power cut's last second, passes | The note guards against mistakes, and key nodes still object. storage.md says so |
| With read-only replica folders, each power cut needs `recover` | Meant. `status` names it, and `note_folder` ends it |
| Two damaged `view` files of six need `--accept-loss` | [No rule can tell](bugs/a-recovery-waits-for-nodes-that-run.md) those disks from ones that hold a lost order |
| Former admins' revocations survive a recovery, and a stranger's don't | [A choice](bugs/a-dropped-historys-revocations.md). What is dropped is now listed |
| `migration-*.pem` binds a replica by existing, and a failed save only warns | Only its signatures start a migration. Without the file, `format raise` is repeated |
| `audit export --since` hides older damage | audit.md says so, and what checks it |
| A large `policy apply` makes other apps late | policy.md gives the figures, at 12,000 apps |
| By default deletes erase at once, and dead members stay | Both are settings |
| A listing of kept deletes has no audit record | Mended, with `a_list_of_kept_deletes_is_recorded` |

## Not settled
These were run and passed, but may have missed their trigger.
- **A migration keeps an `admin set` that never committed.** The raise passed, and so did the true admin's next order. It was not confirmed that the order had reached the old leader's log.
- **A note outranks the log after a return to 0.4.0** and `recover --accept-empty`. The cluster served. It was not confirmed that the new log ranked below the note.
- **Full disks and a kill of all nodes lose deletes' records.** Two runs, of 2,000 and 4,300 deletes, exported every one, and reported the chains that were cut off. More might outrun the recent blocks.
- **A rotation that gave way is served, and can't be retired.** Of 60 overlapping ones, 45 gave way, and none of those was served, also after a cold start. They may never have stored a seed.

No run was made for these.
- One history restores a node, and another revokes it earlier, so that it has a say in the recovery.
- Seeds 7501643 and 7004701 of 0.5.0. Recoveries that never end in the simulator are a known issue.
- A clean long run of the simulator on the release's commit.
- `on_confirmed` can still take a view and return without its stamp. No way to a false objection is known.
- A node's first reading of the time still adds its whole round trip, so it might date writes ahead.
- A folder that is set aside is still used if only its `secret` is damaged. Without hard links, a read error in that folder still fails `set_aside`.
- `--keep`, five replicas and cut links during a founding, and library clients against retired replicas.
- A token whose `iss` is a list, and `ca revoke` by name of a CA that is revoked already.
- Slow look-ups may pass `--old-is-dead`.
