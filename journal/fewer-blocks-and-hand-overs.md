# Fewer blocks, and fewer hand-overs

## Problem
In runs of 2 s, 0.7.0 wrote 0.89 times as fast as 0.6.0 on 15 nodes. Nobody had timed the fixes since. The aim was 0.6.0's figure again.

**It is met.** The rate is level with 0.6.0's, and each CPU-second gives 1.14 times as many writes. **The highest rate on five nodes is still 9 to 20% below the releases'.**

Figures are thousands of 1 KB writes, from release builds that took turns on an idle machine of 32 cores. Each table is from another machine, so compare only within one.

## The trace
`kedge-lab bench --nodes 15 --registries 5 --only put --seconds 6` has 384 writes in flight. Threads' figures are medians of three runs.

| | 0.6.0 | 24be47ac |
|---|---|---|
| A second | 19.7, 19.8, 21.2 | 20.5, 20.2, 19.7 |
| For each CPU-second | 2.26, 2.30, 2.50 | 2.12, 2.14, 2.10 |
| Nodes' protocol threads: cores; wake-ups a second | 3.0; 26,600 | 3.3; 27,900 |
| Their syncs | 2.2; 41,000 | 2.6; 47,300 |
| Their senders | 1.5; 16,500 | 1.5; 15,600 |
| Their notes | None | 0.1; 1,700 |
| All servers | 8.5; 108,000 | 9.4; 115,000 |

So the lower rate did not repeat, but a write cost 8% more. Half of that is [the second sync's own thread](two-syncs-at-once.md). No function of Kedge's has 1% of the profile.
A block costs each node its wake-ups and two syncs, whatever its size. So the least work is one block for each time that storing takes, and the sequencer made several.

## Each change by itself
`kedge-lab compare --runs 1 --seconds 2`, with the switches of commit 535d6639. A cell is the median of three runs: the rate, and then the writes for each CPU-second.

| | 15 nodes | 5 nodes | 5 nodes, 4,096 in flight |
|---|---|---|---|
| As it was | 22.6; 2.32 | 38.0; 6.01 | 103; 14.6 |
| The mark's file after the log, as in 0.6.0 | 22.5; 2.48 | 35.4; 6.49 | 104; 14.6 |
| A third block waits as long as storing usually takes | 22.9; 2.65 | 37.8; 6.33 | 102; 15.5 |
| A second waits half as long | 24.1; 2.71 | 37.8; 6.13 | 106; 15.2 |
| **A second waits as long** | 23.2; 3.26 | 38.4; 7.12 | 106; 16.1 |
| Only messages of 256 KiB go to the senders | 23.6; 2.64 | 38.8; 6.76 | 95; 16.1 |

**Within a region, the next block now waits until the last is stored,** for at most the usual time and 15 ms. A full block does not wait. Across regions that would add half a round trip, so nothing changes there.
Four writers' median wait was 4.4 to 5.4 ms, and 0.6.0's 4.3 to 5.5. Zones that are a millisecond or two apart were not timed, and a write may wait up to that much longer there.

**A node hands smaller messages to its senders only while its protocol's thread is busy,** from half of its time down to a quarter. The fixed limit seemed to cost the highest rate, where the sequencer needs their help.

**A sync's two results wake the protocol once.** In a fleet that saves about 70 of the nodes' 1,680 wake-ups a second. Its time is too small to measure.

## Result
| Every run | 258fb042 | The wait, and one wake-up | With fewer hand-overs |
|---|---|---|---|
| 15 nodes, a second | 23.0, 24.8, 23.7 | 22.7, 23.3, 23.7 | 23.9, 24.3, 24.5 |
| For each CPU-second | 2.40, 2.60, 2.47 | 3.18, 3.20, 3.13 | 3.42, 3.75, 3.56 |
| 5 nodes, a second | 38.8, 42.4, 39.3 | 38.3, 39.9, 38.2 | 37.0, 40.2, 40.0 |
| For each CPU-second | 6.29, 6.92, 6.36 | 7.09, 7.53, 7.12 | 7.36, 7.80, 7.68 |
| 4,096 in flight, a second | 119, 125, 119 | 106, 103, 100 | 99, 110, 109 |
| For each CPU-second | 14.9, 16.7, 15.9 | 15.6, 16.0, 15.6 | 15.1, 16.8, 16.8 |

| On a less steady machine | 0.6.0 | All three changes |
|---|---|---|
| 15 nodes, a second | 19.8, 22.1, 22.0 | 20.9, 22.8, 20.1 |
| For each CPU-second | 2.23, 2.59, 2.56 | 2.93, 3.07, 2.85 |
| 5 nodes, 4,096 in flight, a second | 100, 112, 110 | 87, 95, 84 |
| A lone write, ms | 3.0, 3.4, 3.0 | 3.5, 3.2, 3.3 |

The highest rate was as low before these changes, in the table of switches. So the loss probably lies in the fixes since 258fb042, which gave the sequencer's thread [another hash](bugs/a-repeat-with-a-condition-was-another-write.md) and [wiped memory](bugs/ended-sessions-stayed-in-memory.md). That load was not profiled.

**Tests.** `spacing::` among the node's rules, `only_a_busy_thread_hands_over_its_usual_messages`, `a_change_of_load_leaves_no_message_to_a_writer_that_sleeps` and `results_wait_only_for_jobs_that_have_begun`.
