# The known cases and the studies, before 0.5.0

Models wrote a case for each bug of the earlier releases, and workloads for 0.4.0's late requests. Those are kept outside this repository. A model that had written none of the fixes ran them on release builds.
The first run was of 97bbead8. The second was of 6bc86ebe with a draft of cbe5ec3a's pacing, so it lacks 6963c355 and 376d4fc7.
The machine's load average was 100 to 500 on 32 cores. Cases that judge times had ten cores of their own, of which the host at times withheld a third.

## The cases
| Right | Of | First run, as they stand | Ported, or given cores | Second run, likewise |
|---|---|---|---|---|
| 0.4.0's bugs: foundings | 8 | 8 | 8 | 8 |
| Volumes | 5 | 5 | 5 | 5 |
| Volumes at random, by seed | 20 | 20 | 20 | 20 |
| Surroundings | 7 | 7 | 7 | 7 |
| Overload | 1 | 1 | 1 | 1 |
| Small ones | 10 | 9 | 9 | 9 |
| Limits that no design can remove | 2 | 1 | 0 | 0 |
| 0.3.0's bugs: saved | 19 | 17 | 19 | 19 |
| Rollbacks | 28 | 17 | 28 | 28 |
| Trust | 23 | 21 | 22 | 22 |
| Time | 16 | 14 | 16 | 16 |
| Tools | 39 | 37 | 38 | 38 |
| Up | 15 | 13 | 15 | 15 |
| Earlier faults | 22 | 17 | 20 | 20 |
| Inputs | 51 | 51 | 51 | 51 |
| Shocks | 11 | 10 | 10 | 10 |

- **Five lapsed with formats 1 to 3,** and were not run: `stale-proposal-from-format-2`, `repoint-moves-nobody`, `new-audit-record-before-raise`, `old-agent-erases-history` and `new-agent-old-nodes`.
- **The two limits** are in the [trust model](../docs/trust-model.md#limits). One of them now shows only if the replicas' notes go too.
- **`collapse-cpu` did not pass.** In the first run, clients were late for 5 s after a stall, where it allows 2. A sudden fleet was 85.4% on time after 24 s, against the control's 96.1%.
  In the second, the control itself failed: a gentle start was 84.5% on time, where it needs 90. I blamed the host, since a shorter probe on five cores gave 98.8 to 100%. But the script then gave 88.6%.
  Its whole first load, once each and with under 2% withheld, gave 100% with 0.4.0, 99.6% with 97bbead8 and **91.1% with bea8a032**. That is a regression, probably from the new pacing, and was not bisected. So the later build has no verdict on stalls or sudden fleets.
  A bisection then failed to repeat it. That code gave 99.6%; without the soundings 97.4, without the rarer dials 99.5, and without one datagram a turn 99.8, once each. So it comes and goes, and its cause is not known.

### Ports
None changes what counts as a wrong answer.

| Port | Why |
|---|---|
| A restored replica loses its note | Otherwise it counts as empty, and the rollback that the case needs never happens. This is a harsher fault, and no step of the manual's |
| `restore` gets `--drill`, or `--old-is-dead` while the old registry is stopped | An upgrade step |
| `recover --accept-loss` gets `--keep` in `two-futures` | An upgrade step |
| `--min-destroy-wait 0s`, in two cases | An upgrade step |
| `era-given-twice` waits for "it is silent" | "silent" now matches the field `drop_silent_above` at once |
| `balancer-never-goes-abroad` replaces the new `bind` line | Its two balancers had both listened on every address, and took each other's clients |
| `volumes-at-random` leaves replicas on folders from which most of them vote | See below. A second model checked it |

### Failures, traced
**Volumes at random, seed 1,** failed in one of 20 further runs. Five servers' folders change under them, and each notices within 100 ms. That once, the first replica had its vote back before the second restarted.
So the registry kept its quorum, and worked for 14 s on the new folders, while the key nodes refused. The script then put all the old folders back, which rolled back two replicas of three. They rightly stayed down, and `status` named them.
With 1.5 s between the replicas' moves, the script failed in two runs of two, and its port passed in two of two. No read was stale.

**`fence-never-lifted`** once never reached its fault. It kills seven nodes in turn, and under load a new term began meanwhile, which one node missed. With the registry emptied and three members paused,
the recovery [waits for them](recover.md#a-term-granted-from-an-old-head). Made on purpose, that state gave the same wait with 0.4.0, and both releases went on once the three woke.

**Six needed more CPU** than the shared cores gave, and passed with it. `late-expiry`, `admin-log`, `audit-rolloff`, `clocks-ahead-erase-secrets` and `cold-start-never-ends` could not finish their set-up.
`long-histories-stall-others` said "wrong", since the load rose after its control: servers' lags reached 1.3 s, and the registry's leader changed 17 times or more. On its own cores nothing was late.

**Two earlier failures did not recur,** and their logs had been overwritten. `one-number-two-seeds`, whose `recover` once gave no answer in 60 s, passed 64 times under load. Its cause is not known.
`restore-and-renewals` passed 24 times. It had failed under an earlier draft of the port that stops the old registry, which is the likely cause.

## Nodes that limp, die and join
One run each of 97bbead8, unless more figures are given.

| Target | Measured | |
|---|---|---|
| 140 of 200 killed: writes in 2 s, no derive refused, nothing lost | 0.9 s, with four writers; 0.6 s for 14 of 20. Under load, 35 of 50: 1.44 s, and 0.77 in the second run | Met |
| Silent: 4 s | 35 of 50 under load: 1.55 to 2.48 s in six runs | Met at that size. [Clients take longer](dropping-silent-members.md#the-roll-call) |
| A new node derives in 1 s, and reads in 2 | 0.29 and 0.30 s, with 2 million secrets. Its first write was not timed | Met |
| Reads within 1 s of a cut's end | 0.39 to 0.57 s in three workloads | Met |
| No write refused in `longer-way` | None refused or late | Met |
| A slow tenth: the median write within 1.15 times quiet | 1.02, 1.00, 1.01. A slow sequencer: 1.01 | Met |
| And the reads' p99 within 1.3 | 1.34, 1.29, 1.32. A slow sequencer: 1.18. A slow follower: 1.03 | **Missed** with a slow leader. The slow reads are Europe's, whose [near quorums all have it](starved-servers.md#wrong-guesses) |
| The leader's region lost: writes pause under 1 s | 0.66 s | Met |
| The recipe, 99.99% | `recipe-rolling`: 99.993%. `troubled-rolling` on ten cores: 99.995 to 100% | Met |
| The library, 99.999% | `troubled-rolling` on ten cores: 0, 0 and 1 late of 117,026, and 4 in the second run | **Missed** in one run of four, and [on full cores](two-untuned-workloads.md#client-threads-yield-to-the-lab) |
| `plain-cut`, 97.5% | 95.9% with simple clients | **Missed,** as its study expected: [only a better client meets it](a-recipe-that-stays-near.md#simple-clients) |

The lab's 200 nodes with their proxies did not fit ten cores: its load lagged by 3 and 7 s, and writes paused for 9 and 10. No promise broke. A login at a paused node and the HAProxy file were not timed again.
