# Mending 0.7.0: what is done, and what to take next

Commit 258fb042 is release 0.7.0. The work after it was kept, and [its fields moved to format 8](bugs/format-7-changed-after-its-release.md). `testing/cases/tests/cases.toml` lists most open bugs by rank, and the known issues have the rest.

## Take these first
1. **The worst open cases.** A repeat that adds a condition stops no held write. The raise to format 8 can bind a keeper to a rival certifier. A keeper can be barred by its source's date. The known issues' "Lost writes" has the older ones.
2. **What the fixes broke.** A far writer can starve beside near ones that write the same value. Without witnesses, a power cut that also takes a key node's disk can wait for that node's note. After a certifier has left, a keeper can be bound to nobody. There are three smaller ones, in `publish`, the raise and rendered files.
3. **Restarts wait more often,** without witnesses. At a minimum of 3, once any member has left, a restart of the replicas waits for one dead member. A replica's restart during a region's outage waits if a member of another region has ever left. [That is the price](bugs/old-disks-had-other-members.md) of the short cuts that old disks could defeat, and any cluster with an autoscaler pays it. The roll call's model is not begun, and should win back what is safe.
4. **The checks that are [owed](changed-checks-since-0.7.0.md#weaker-since-then),** and the audit trail's anchor in the simulator.
5. Rank 2: the reads that wait for that anchor, the clients' fall-back, Vault's port's memory and its fuzzers, and the stewards. None is begun.

## What testers found
Seven models tested the real programs. Three looked for new bugs, and found 17. Four aimed at fresh fixes, and found 25, nine of which lost a write or gave a right back. So most fixes were incomplete at first.

**No tester has seen:** the mends of those 25; the fixes to [late news](bugs/late-news-spoilt-a-plain-recovery.md), [reads beside an unstored seed](bugs/one-rotation-stopped-every-read.md) and [pages](bugs/a-page-waited-once-for-each-part.md); the admin log's changes; or the raise's check of witnesses.

| Aim at | Because |
|---|---|
| Two regions under `--dead`, and other orders while a rival group waits | `witness set` lifted that wait, and others may |
| Key nodes' notes across terms and real power cuts | A note is synced once a second, and an older block's ack may lower it |
| The short cut for members that ran on, in `inquiry/absent.rs` | It takes the default minimum for views that nobody shows |
| A keeper through `root replace`, restores and recoveries | Not run |
| A recovery's `keep_endings`, and a second dismissal | The restore missed that, and this looks the same |
| The largest notes, against a witness's 4,096 bytes | They gained two lists |

Many new mutations were seen caught, but not all: six in `done.toml`, three of the repeats and `past-rival-names-no-witnesses` were only checked to apply. The last two fixes to keepers have tests and no mutations. Those tests, and that of the 429, were not run without their fixes, though the testers' scripts were.

## What was run
| Check | Result |
|---|---|
| The 25 cases of rank 1 that 0.7.0 fails, on a development build of fb521f57 | All right, and those that fail by chance six times running |
| 3,000 disaster seeds from 23000000, on 915d7564 | No older answer. Two failed |
| 3,000 with witnesses from 24000000, likewise | No older answer, and two failures, in the first 1,859. The rest were still running when this was written |
| 300 ordinary seeds, on 0307b931 | None failed |

The product changed after 915d7564 only in keepers, in two messages' words, and in the order of a repeat's checks.

| Seed | What was seen | Inferred |
|---|---|---|
| 23000605 | Nodes that an accepted loss gave up objected to it, and stopped the cluster. They dated their history 1 ms after the founding | The admin's clock was 5 minutes fast in two recoveries. That is a known kind, which the oracle did not recognise here |
| 23002238 | After a recovery, a node copied a shorter history, and was still catching up 68 s later. The others served | Not traced. Such a copy has hung before |
| 24001393 | The leader changed during `recover --accept-loss`. `status` said to run it again, and the simulated admin went on waiting | New: [an order now lapses with its leader](bugs/a-loss-that-nobody-agreed-to.md), but its call stays pending. It should be refused, so that the command ends |
| 24001858 | The oracle says that a recovery went on unasked. The admins had agreed to its loss, all replicas were killed, and it ended 0.1 s after they had a leader again | Its end was in the log before the kill, and the oracle took the order for lapsed. Nobody has checked that, so the oracle is unchanged |

None is kept as a script, so replay them at that commit.

Not run: the other counts of seeds, all mutations, the fuzzers beyond CI's share, earlier releases' cases, and anything on more than one machine.

## What the fixes cost a healthy cluster
`kedge-lab bench --only derive,get,put,put_plain,list --seconds 4`, with three nodes on one idle machine of 32 cores. Release builds took turns, three times each. Figures are thousands a second: the median, and the range.

| | 258fb042 | fb521f57 |
|---|---|---|
| Derives | 3,456 (3,062–3,699) | 3,051 (2,802–3,508) |
| Reads | 405 (401–470) | 415 (409–458) |
| Writes | 40.4 (38.1–44.2) | 39.9 (38.7–44.2) |
| Plain writes | 22.0 (19.8–22.3) | 21.2 (20.1–22.9) |
| Lists | 30.3 (27.1–31.7) | 28.3 (28.3–30.4) |

All ranges overlap. The derives' median is 12% lower, but for each second of CPU it is 785,000 against 765,000. This says nothing of faults or regions.
