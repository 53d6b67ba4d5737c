# The long runs before 0.4.0

All ran on one 32-core machine that other work kept at a load of 100 to 500, and at commit f602a0b4 unless another is named. Many fixes came after that commit, and a seed's run moves with the code.

## 100,000 seeds
Seeds 0 to 99,999 took 505 simulated hours. Seven failed. None lost a write or gave a wrong value.

| Seed | What failed | Cause | End |
|---|---|---|---|
| 7666 | A read was judged by a time 3.9 s old | [One old entry bore out a step back](bugs/an-old-entry-bore-out-a-step-back.md) | Fixed. With that change alone on f602a0b4, the seed passes |
| 17521 | An undated lifetime was 92 ms short, at format 3 | One replica was cut off, and another's clock had stood for 4 s. Below format 4 nodes hear of no doubt. The oracle excuses that beside a replica that is down, but not one that is cut off | A listed risk before the raise. The oracle was left strict |
| 42306 | Cluster time was 971 ms ahead | One replica was cut off, one was outvoted for a wrong clock, and the third's clock stepped 1.2 s. The oracle counts only the third as lying | Two wrong clocks of three are outside the promise. The oracle was left strict |
| 62120, 70929 | No majority of members | One of the first two members was revoked just after the genesis. The simulated admin does not run `node remove` then | The scenario went past its own budget. Left |
| 98630 | A read was judged by a time 2.5 s old, against a bound of 2.5 | Cuts delivered two slots' votes late, and a vote is aged from its arrival. From the trace, one was a dead process's, and took the place of its successor's | [Fixed](bugs/a-dead-process-outvoted-its-successor.md) |
| 67878 | `recover --accept-loss` waited for one node that never opened its disk. `status` named it, and said to stop it | [Its disk had only a claim](bugs/a-claim-held-up-a-recovery.md) | Fixed. With that change alone on f602a0b4, the seed passes |

In seeds 21871, 34893, 65311 and 72931 the admin overruled a doubt, and nothing was lost. That is within the allowed one in 20,000. They were not traced.

## Rounds of rollbacks
Seeds 5,000 to 9,749 ran near commit 74f39f05, and 6996, 8072 and 8232 failed. They pass at that commit and at 8e6955fe, so the build that ran them is lost and they can't be traced. By their messages, 6996 is like 31539 below, and 8072 like 31817.
Nothing like 8232, a node that "follows no block", came again. Its cause is unknown.

Then 21,000 seeds ran under a stricter oracle, on six builds. **Only the last 4,500 ran on the registry as it is released, but for one later change to the order of two `recover`s**, and not the 20,000 that were wanted. The others had [a rule that was undone](bugs/given-up-admins-can-recover.md).
Each build was made just before the commit named.

| Build | Seeds | Failed |
|---|---|---|
| 74699eb6, with an earlier harness | 20,000 to 22,499 | 4 |
| 74699eb6 | 30,000 to 34,999 | 5 |
| e169f3f8 | 40,000 to 42,999 | 1 |
| 69553e6a | 50,000 to 54,249 | 0 |
| 895bb005, just after it | 60,000 to 61,749 | 0 |
| 6a001dee, without the last two changes to late mounts | 70,000 to 74,499 | 1 |

| Seed | Cause | End |
|---|---|---|
| 20893, 21270, 21789 | A change of the harness drafted an `admin set` at an empty registry's format | Gone with that change |
| 21349 | The oracle held a node to a write whose loss had been accepted, since a history that no disk knew of had revived it | The oracle notes which write revived it |
| 31539 | A node that had objected waited 4 s for its turn to join, and said "rolled back" until its first confirm. `status` was right | The oracle allows that, and still requires it to serve |
| 31817 | [No node had the secret](bugs/no-way-out-without-the-secret.md), but one had set it aside | `status` says so, and the admin puts it back |
| 32187, 33825, 41071 | [An earlier `recover` overtook a later](bugs/an-earlier-recovery-overtook-a-later.md) | Fixed where the earlier accepts a loss. A late plain one still takes over, which only waits |
| 32926 | Former admins made an app on old disks. Every view of their heirs was then lost, and an accepted loss kept the app | **Open**: `known_issue_former_admins_orders_stay_…` |
| 72824 | Two of five replicas had [an abandoned recovery's disks](bugs/a-disk-from-an-abandoned-recovery.md), and stay out until blocks are stored. The admin asked replicas at random, got two kinds of advice, and followed neither | **Open**: `known_issue_a_replica_of_an_abandoned_recovery_stays_out_…` |

One of the oracle's excuses had been far too wide: a node could drop a write whenever its disk already stood at the new place, as after a copy. It now holds only where that process has stood before.
And a disk that is swapped in is excused only for what it newly brings, after its branch's first block.

A second reader then narrowed what 21349 and 31539 had added. The admin still orders again when `status` asks to agree to a loss, as since 32187, which would hide that bug's return. Only seeds 80,000 to 80,299 ran with that oracle, without the second order, and the four old ones, whose runs may have moved. All pass.

## Mutations
Of 507, five survived, and two more were marked as having no test. In each of the five, later code had made the named test pass without the rule. For example, a filter by the issuer's name had come
before the check of a client's chain, so that the test's unknown CA never reached it. `check` can't see that, since it builds nothing: run the whole suite after any large change. All seven now have a test.

## Fuzzers and models
Each of the 23 targets ran for 300 s without a failure. The brief run in the tests later caught a panic in [new code](bugs/bad-sector-hid-an-audit-file.md). Every large model was explored completely, with no invariant broken.

## Three hours of soak, which say little about waits
| | Seed 1, at f602a0b4 | Seed 2, at cba0be34 |
|---|---|---|
| On time | 42% | 62% |
| Late requests that the load's own lag decided | 97% | 96% |
| Longest lag of the load | 9 s | 58 s |
| Wrong answers or lost writes | None | None |

I blamed the disk for the first, and ran the second in memory at a raised priority. It was no better while the machine was busy, and rounded to 100% on time in its last twelve minutes, when it was not.

The second run's check said that two revoked nodes had answered 14 and 53 s after their revocations. It dates an answer by when the load reads it, and the load was up to 58 s behind just then. In the
record, every request that a revoked node answered was sent before the order had returned, and the probes that ask such a node got no answer. The check was left as it is. A soak needs a quiet machine.

A third hour ran seed 1 at 8e6955fe, in memory, on six cores that most other work was kept off. No promise was broken. 98.1% were on time, against a bound of 99%, and the load's own lag, of up to
2.3 s, decided 139,748 of the 177,834 late requests. Writes paused for 4.5 s at most, and the slowest recovery took 13 s, against 4.1 s for 0.1.0 on a machine of its own. I did not trace either.

## Behind HAProxy
`flash-sale.toml` ran three times each on 9b6987fc and 0.3.0, in turn, on an idle 32-core machine. It gave no usable figure. From the sale's start the load itself lagged, and only 17 to 38% were on time
with either release and any kind of client. The library's were 24 to 25% now, and 25 to 38% with 0.3.0. I did not trace why that machine could not carry it.

## The last check of the promises
A model tester that did not write the code judged 144 promises at 6a001dee, by loads under faults, scripts and the known issues. 93 held, 48 were broken, and 3 were not checked. At 0.3.0 that was 61, 79 and 4.
A promise counted as broken if any known issue breaks it, or if the manual now words it more weakly.

## 200 nodes, and loaded upgrades
A genesis of 200 nodes, and 140 joining 60, broke no promise in three runs each on a quiet machine, at commit 88dbff3f. [The figures](figures-of-0.3.0.md#against-030) have the times.

A model tester upgraded loaded clusters of the real 0.1.0, 0.2.0 and 0.3.0 by the manual's steps, under each release's own agent, command and watch, and rolled 0.3.0 forward, back and forward. None of
36,000 requests failed, though a plain client had to move to another node. It read back 93,000 versions, and restored a chain of four backups that 0.3.0 wrote.
