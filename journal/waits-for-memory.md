# Winning back what the fixes cost

Fixes since 0.3.0 had halved the HMACs for each CPU-second, and cost a fifth of the derives and writes. The aim was to win all of that back,
and to halve 0.4.0's cost of [a fleet's request](a-fleets-request.md). **Only writes at saturation came back into 0.3.0's range.**

## The result
`kedge-lab compare --seconds 2`, three runs of each build in turn, each under its own lab, on an idle machine of 32 cores. Median and range. The last build has other changes too.

| | 0.3.0 | 0.4.0 | 79afc0dc |
|---|---|---|---|
| Thousand library derives a CPU-second | 1,017 (1,005–1,185) | 774 (732–812) | 884 (876–910) |
| HMACs | 182 (162–186) | 95 (93–103) | 115 (113–119) |
| Reads | 86 (85–94) | 95 (93–96) | 86 (86–88) |
| Thousand writes a second, 4,096 in flight | 126 (118–143) | 107 (105–111) | 121 (119–122) |
| With 384 in flight | 46 (46–53) | 40 (40–43) | 41 (40–42) |
| A lone read, ms | 0.60 (0.53–0.62) | 0.67 (0.65–0.68) | 0.65 (0.63–0.70) |
| A lone write, ms | 2.1 (1.8–2.2) | 2.6 (2.5–2.7) | 3.0 (2.6–3.0) |
| A fleet's request, µs | | 95 (93–96) | 52 (48–53) |
| Its median wait and its 99th percentile, ms | | 1.96 and 7.8 | 2.85 and 18.4 |

An earlier series compared 9608b876 with all changes below but the first and the last. HMACs went from 86 to 127, writes at saturation from 104 to 119,
reads from 91 to 85, and a fleet's request from 50 to 51 µs. Why HMACs then fell again, and why a lone write is slower than in 0.4.0, was not traced.

## Causes and changes
The changes were not timed one by one. The shares are from `perf record`, one run each, on a busy machine.

| Work | Cause | Change |
|---|---|---|
| Derives | Each client asked for a quorum check of its own after 2,048 keys. The protocol's threads had risen from 13% of the time to 28% | The gate has the numbers of the next round and the last answered one. Any round renews all allowances. That replaces a ticket for each client, and the rule about refills |
| HMACs | Each waits for a quorum check, which must stay | Recent seeds stay in memory, by their place in the log, so nothing needs invalidating. A read that need not wait boxes no future |
| Writes | Every node sorted each key for its echo, even in a flood. Followers' threads took 40% more a write | Two busy ticks in a row are a flood, which has only its checkpoint. The first try went by the number of keys waiting, and gained nothing: the benchmark has too few |
| A fleet | A datagram follows a dozen cold pointers | A batch fetches them together first. The client threads' own code fell from 24% of the time to 21%, which timed runs can't tell from noise |
| | Rounds 16 ms apart asked every replica, since only frequent ones were spared that | Any quick round is followed by one that asks only its quorum |
| | Nodes pinged all replicas every 40 ms, which in one trace was a fifth of the protocol's time | An answered check stands for a ping at its start. It gains nothing across regions |

The sequencer fetches forwarded writes together too. Its profile showed no clear gain.

## What did not help
- **Another allocator.** mimalloc's first touch of a block was up to 8% of a profile, so one that reuses the last freed block should have won. jemalloc gave 126 thousand HMACs against 127, 118 thousand writes against 119, and 52 µs against 51.
- **Fat link-time optimization** in one code unit did not finish building in five minutes, and was not timed.

Keeping all small values in memory was not built. The benchmark's 10,000 would fit, and five million would not.

## What stands in the way
- **A fleet's request** is 58% kernel. Sending takes a fifth of all the time, and half of that is waking the client on loopback. The protocol's threads take a third, at 50 to 150 µs for each wake-up, and syncs 8%.
  Fewer wake-ups need longer beats, and the allowed waits are used up. By 0.4.0's ratio it is now about 2.5 times a bare UDP server. It was not measured again across regions.
- **HMACs.** Checks take 15% of the time. A request's memory has left the cache when its check returns, and threads share the counts of the store and the app. SHA-256 is about 7%.
- **Reads** are 41% kernel, much of it reading the page cache. No cause of the loss against 0.4.0 stood out.
- **Derives** still need a check for every 2,048 keys of the busiest client. The rest of their loss was not profiled.
- **Few writes in flight** wait for [the mark's sync](bugs/the-last-write-before-a-power-loss.md). Writing zeros ahead would shorten syncs, and double a flood's bytes.

## Writes at twice the load
`kedge-lab bench --only put,put,put,put,put,put,put,put --seconds 30 --client-threads 2 --clients 128 --in-flight 64 --own-secrets 8` keeps twice as many writes in flight as saturate three nodes.
It overwrites 65,536 secrets at random, with full histories. On 10 cores of a shared machine, one run gave 116, 110, 107, 115, 112, 112, 114 and 118 thousand a second, with no refusal.
The worst is 91% of the best. With 4,096 in flight there were 92 to 102. That is four minutes in a closed loop; the target's ten were not run.
