# Two workloads that nothing was tuned for

The work on slow servers, joins and the recipe was measured on the workloads that prompted it. To see how far it carries, a model tester that had not read
those changes wrote `grey/overlapping.toml` and `troubled-rolling.toml` from the manual. Neither the files' settings nor Kedge was changed after the first run.

Each has 12 key nodes, 5 replicas and 900 clients for 60 s, with a majority up throughout. Half of the clients use the library, a quarter follow the recipe, and a quarter are simple.
The targets are 99.999% on time for the library, and 99.99% for the recipe. "Now" is commit 0d47061d. Each release ran with its own lab, so the recipe's gain includes the mended recipe.
No run had a wrong answer.

## Overlapping grey faults
Thirteen faults, up to four at once: slow servers, one-way and partial cuts, pauses, a full disk, a slow clock and tampering. Three runs of each release, alternately, on 8 cores of an idle machine.

| On time, % | 0.4.0 | Now |
|---|---|---|
| Library, of 94,616 | 100, 100, 100 | 100, 100, 100 |
| Recipe, of 47,223 | 99.831, 99.801, 99.858 | 99.994, 100, 100 |
| Simple, of 47,316 | 99.721, 99.761, 99.770 | 99.696, 99.704, 99.749 |
| Longest pause in writes, s | 1.30, 0.74, 0.62 | 1.07, 0.74, 0.56 |

Both targets are met, as far as so few requests can show. Every late request was a derive, but for one put of 0.4.0's.
The simple clients' largest group was in the 1.5 s pause of one node. Most others came while the sequencer was cut off one way beside the tampering, and in one run just after two nodes slowed down.
They were a little later than with 0.4.0 in each pair of runs.

## A rolling restart with other faults
Every server restarts within 46 s, beside a kill, a slow node, a power loss, three joins, a cut, a wiped disk and two pauses. From 30 to 44 s the load doubles.

**On 8 cores, with the lab's defaults, it collapsed.** From the doubling on, most requests of every kind of client were late, and many still were at the end.

| On time, % | 0.4.0 | Now |
|---|---|---|
| Library | 48.3, 100, 100 | 45.6, 55.6, 50.7 |
| Recipe | 46.1, 99.295, 99.435 | 45.0, 55.4, 50.7 |
| Simple | 44.1, 98.643, 98.722 | 42.7, 52.4, 46.0 |
| The load's own longest lag, ms | 1,471, 38, 34 | 1,591, 490, 639 |

The load itself fell behind in each collapse, while writes never paused for more than 0.63 s. So the next runs had 16 cores and `--load-processes 4 --server-threads 1`. There was one of each release, on a shared machine.

| | 0.4.0 | Now |
|---|---|---|
| Library, % on time | 100 | 99.9974, with 3 late |
| Recipe | 99.410, with 343 late | 99.9966, with 2 late |
| Simple | 98.885, with 657 late | 98.888, with 655 late |
| Cores used by servers | 2.4 | 3.2, built without link-time optimisation |

**The library misses its target here.** All late requests were derives. The library's and the recipe's came at 37 and 38 s, when the registry's leader was paused while two nodes were cut off.
So did 390 of the simple clients', each of whose derives waits for the registry. Another 115 came when a node was paused.

## The collapse was the load's
Each thread's time, from `schedstat`, showed that the load's one thread never rested in a collapse: it ran, or waited for a core. Servers and proxies took 4.5 of the 8 cores. The lab had allowed a process 15,000 requests a second,
but a request that is alone in its packet cost 0.4.0's load about 175 µs, so the doubling needs more than a core. 0.4.0 collapsed there too. The lab now starts a process for each 2,000 a second, up to half the cores.

Three runs each, in turn, on 8 cores with four processes, at commit 1dd67573:

| Late requests | 0.4.0 | Now |
|---|---|---|
| Library | 2, 0, 0 | 6, **6,801**, 1 |
| Recipe | 374, 334, 328 | 135, **4,239**, 0 |
| Simple | 888, 738, 752 | 1,140, **7,940**, 641 |
| The load's longest lag, ms | 60, 44, 53 | 107, **505**, 65 |
| CPU-seconds that the host withheld from the whole machine | 22, 1, 2 | 4, 25, 0.5 |

In the bad run the load lagged again, from the doubling on. So 8 cores are still marginal, and **the library still misses its target**. In a fourth run, five of its six late derives were made by clients that had just started,
and all six in `eu-west`.

## Client threads yield to the lab
"The collapse was the load's" was only half of it. Both releases are late once the lab fills its cores, but this one is far later. These runs are of 97bbead8, with four load processes, on cores of their own in a busy machine.

| Late library requests, of 117,026 | 0.4.0 | Now |
|---|---|---|
| 10 cores | 0 | 0, 0, 1 |
| 8 cores | 0, 0 | 0, 113 |

The 113 came during the doubling, in seconds in which the median derive took up to 98 ms, and none while the leader was paused. So the workload was cut down to 6 quiet and 9 doubled seconds with one cut, at 0.85 of the rates on 5 cores.
The host's speed varied from minute to minute, so two variants ran side by side, and took turns at the two sets of cores.

| Side by side | Late library requests, pair by pair |
|---|---|
| Now against 0.4.0 | 10,509 and 0; 2,694 and 0. At 0.9 of the rates: 1,156 and 34; 12,087 and 14; 7,225 and 632; 13,742 and 5,953; 12,006 and 773 |
| Now, against itself with the nodes' threads set back to niceness 0 | 765 and 26; 8,527 and 1,288; 1,461 and 2; but also 2,153 and 12,928 |
| Niceness 0 against 0.4.0 | 1,432 and 550; 189 and 0 |

**The main cause is [niceness](the-servers-links-come-first.md#yielding).** Client threads yield to the node's protocol, and thereby to the lab's load, its proxies and every other server on the same cores.
Even before the doubling they waited 1.8 to 4.5 times as long for a core as at niceness 0. The rest is probably cost: the same quiet load took 3 to 12% more CPU, with more syncs, and new threads for lags, notes and accepting.

| Option | |
|---|---|
| No niceness | Overloaded nodes would again look cut off, which is worse |
| Yield only under overload | A thread without privileges can't take its niceness back |
| A control group for each of the lab's servers | It would improve the lab's figure, and not Kedge |
| **List it** | Chosen. `known_issue_a_busy_neighbour_comes_before_client_threads` holds it |

**Wrong guesses.**
- That clients which start during a failover had become slower. With 60 new clients a second, through a cut, a paused node and two paused leaders, no request was late in two runs of either release.
- That the new library costs the load much more. With 0.4.0's clients on the new servers, one pair was much better and one much worse.
- That running the whole lab at niceness 19 would level its threads. It did, but the lab then used a fifth less CPU, for a reason that was not found, so those runs were left out.

## What makes the library late
On cores with room, up to four derives a run were still late, by 259 to 345 ms, where the target allows one. With the library's clients alone, three runs had 1, 1 and 0.
A throwaway patch then printed a client's links whenever a derive had waited 110 ms. There were three causes.

**A client left a stopping node for a dead spare.** That was the group in `us-east` at 24.5 to 24.8 s. One node had lost power 4 s before, and nothing had been asked of it as a spare, so it still counted as sound.
When the client's other node began to stop, the client closed that session at once, although it would have answered for two more seconds. Now the client pings its spare, and keeps the departing node until the spare answers.
If the spare stays silent, it dials a third node. That costs a ping from each client of a stopping node. `a_departing_node_is_not_left_for_a_spare_that_has_died_unnoticed` holds it.
In the workload's first 28 s with 1,200 library clients, one run with those two faults had 3 late before, and three had none after. The stop took 2.8 s before, and 2.6 to 3.2 after.
Three runs of the whole workload, with a development build's load, could not show the gain: that load lagged by 161 to 489 ms, and 344 to 6,411 were late.

**A new client in Europe, just after the leader hangs.** It waits 110 ms and two handshakes for its lease, and then asks [the beacon](the-beacon.md), whose quorum now needs the west, 140 ms away. Its first key took 261 to 267 ms, and 146 once a new leader stood.

| Option | |
|---|---|
| Ask the beacon at once | Argued: 145 ms. But every new client would cost each replica a query, which the beacon was built to avoid |
| Give up on the lease after 90 ms | Argued: about 245. But Europe's usual wait is 84 to 94 ms, so many clients would dial two more regions, most of all in a rush |
| **List it** | Chosen. Only a request in a client's first 15 ms is late. `known_issue_a_far_new_client…` holds it |

**All of a client's nodes fall silent together.** This showed in a harsher workload, made to repeat the first cause: during the rolling restart, three of the 12 nodes were killed every 6 s. The lab's hosts hide the kernel's refusals.
Of about 170,000 derives, 346 were late. A client with two silent links waits 1 s before it dials a third node at home, and with three 2.25 s, [since a stall of every node looks the same](ending-the-feedback.md).
Meanwhile it only dials a missing spare abroad, which takes 270 to 350 ms. Many had lost that spare to the restarts, and a lost one is replaced only after up to 8 s.
In the simulated fleet, with four of 12 nodes silent, some were late for 9.3 s, since a crowd also spreads its dials. Quicker dials would undo that work on overload, so `known_issue_clients_whose_own_nodes_fall_silent…` holds it.

## Runs that say nothing
The very first runs were on 8 cores of a machine with a load average over 150, and say nothing of Kedge. The grey faults gave 11.3% now, and were late before any fault, against 99.88% for 0.4.0.
The rolling restart gave 5.5% against 38.6%. In the three bad runs the load lagged by 1.4 to 5.0 s.
