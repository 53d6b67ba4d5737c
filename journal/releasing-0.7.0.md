# Releasing 0.7.0: what was checked, what was not, and what to take first

The product last changed at f1482e24. Commits after it change tests, recordings and pages.

## Take these first
1. **Two ways to lose a write,** both in 0.6.0 too: [replicas that were declared dead and run on](bugs/replicas-that-were-declared-dead-run-on.md), and a write on disks from before a higher minimum, on the same page.
   The first has a full fix, 5f207cc1. I did not land it: it stops the cluster whenever a replica restarts while a region is down, which the brief says must be served. A reviewer checked the proof that no design without witnesses has both, and still calls it a trade and no limit. So it is a known issue, and the README says that Kedge is not ready.
2. **Reads in a region that is cut off** wait 600 ms before they go elsewhere, so their p99 is [750 ms where 0.6.0 had 260](figures-of-0.7.0.md#the-main-job). The derives' p99 rose too, and is not traced.
3. **The full size** needs machines with cores of their own: [the third table](where-the-time-goes.md#the-third-table).
4. **[The rig](the-rig-at-0.7.0.md)** misses its 14 late requests in over half of the regions' runs. Commit fcc925a3 may help, but two simulated fleets pass only by the luck of their seed.
5. The rows of the known issues under "Without a test" have no expected failure.

## What the last fixes found
| Fix | Its own fault, and who found it |
|---|---|
| [A read waits for a majority](bugs/a-write-that-was-only-read.md) | Lists stopped while the majority was all in one region. A tester found it within 12 minutes, and f1482e24 mends it. **No tester has aimed at that mend** |
| [A returned leaver's trail](bugs/four-small-wrong-answers.md) | It missed reads that the registry had no head for. A tester; mended |
| The manual, cut to half | It lost 27 warnings and limits. A tester compared the two; all are back. That took it from 56,000 words to 59,000, against an aim of 50,000 |

## The checks
Each was by a model that had written none of what it checked.

| Check | Result |
|---|---|
| Clients' records through every interface, on 258fb042 | 199 rounds of faults with real power cuts, 77,356 writes and 159,466 reads: all linearizable |
| The real 0.6.0 rolled forward, back and forward, and raised, on 258fb042 | 60 steps with a kill each, 102,000 requests, 20,530 comparisons and 12 restores: no difference |
| [Earlier releases' cases](cases-before-0.7.0.md), on 258fb042 | None that is right on 0.6.0 went wrong |
| [Changed tests, oracles and promises](changed-checks-since-0.6.0.md) | Restored, but for four old bounds that are now expected failures. The simulator's oracle is looser in two places, which the reader accepted |
| [A revocation's test](bugs/a-test-forgot-the-old-lease.md) | It failed once under load, and demanded more than the promise. I read its replacement: it is looser only for an old lease's writes inside the 10 s, and stricter after them |
| [Ten tasks from the manual](ten-tasks-from-the-manual.md) | All were done; eleven pages were mended |
| The README's first command, the archive and a git URL | Each worked. The archive's pages link to the journal and to CONTRIBUTING.md, which it lacks |
| [Seeds on earlier builds](failing-seeds-before-0.7.0.md) | Every failure is traced |

### After the last fix
These ran on 2e029638, which has the release's product. The real processes were a development build, at a load of up to 120.

| Check | Result |
|---|---|
| Clients' records under faults, again | Five clusters and 66 rounds, with no violation |
| The roll from 0.6.0, again | 33 steps with a kill each, and 8,339 writes that were each exported once. No difference |
| 0.6.0's cases, but for those of size | 26 of 26 right, with their ports |
| Mutations | 1,019 of 1,020 were caught, and two more are listed as survivors. The one had been caught by the luck of four random power cuts. Its test now also cuts at each 10 ms, and catches it |
| The lives of secrets, keys and rights | 0 of 100, 8 and 10 differ |
| Ordinary seeds, from 13300000 | 1 of 5,000 failed |
| Disasters, from 13000000 | 1 of 3,000 |
| Disasters with witnesses, from 13100000 | 1 of 600 |
| Lasting faults, from 13200000 | 0 of 2,000 |

No failure is a wrong answer. Each was replayed and read, and is a known issue. **None is kept as a scene,** so replay them at that commit.

| Seed | What was seen | Inferred |
|---|---|---|
| 13302668 | After two power cuts in a bulk load, on links that share 5 Mbit/s, the sequencer was replaced again and again. Blocks were stored, but for 40 s no write was answered within 2 s | Congestion. Earlier builds deal that seed otherwise, so it is not known whether it is new |
| 13002013 | A recovery was still advancing after its 90 s and four orders. One was wasted on a revoked node that `status` had offered | [Each order waits again](bugs/each-order-waits-again.md) |
| 13100119 | An accepted loss left a node with damaged values and an empty one. Four whole nodes returned as strangers. For 90 s `status` said that this passes by itself | A node that lacks only values never reports its data missing |

### Not run
- The full counts of 50,000 ordinary seeds, and 20,000 each of disasters, of those with witnesses, and of lasting faults. They take about 2,500 core-minutes, which is 80 minutes of the whole machine.
- The hour's soak, and libFuzzer. `./test` ran the models, and each fuzz target on 1,000 inputs.
- The older releases' 272 cases, the faults, the inputs and the cases of size, after the last fix.
- Any timing after 7311b48b, and the witnesses' cost for a write.

## The typed secret was dropped
It was the first thing to go if time was short, and it was. It changes what every interface reads from stored records, and may land only after 5,000 fresh lives. Nobody began it.

## Work that waits in the history
These commits are merged without their changes, like [the earlier ones](toward-0.7.0.md#work-that-waits-in-the-history).

| Commit | Holds |
|---|---|
| 5f207cc1 | A gap calls the whole roll |
| fcc925a3 | A young client wakes for its first refuge |
