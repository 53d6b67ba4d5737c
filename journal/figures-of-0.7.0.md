# 0.7.0 beside 0.6.0 and the first working version

**On one machine, 0.7.0 costs what 0.6.0 did.** A lone write is quicker, and the main job's slowest requests wait longer. [The manual](../docs/evidence/performance.md) has the medians and the method.

Commit 7311b48b, here called 0.7.0, ran in turn with 51c9e582 (0.6.0), three times on an idle virtual machine of 32 AMD EPYC cores. Each ran under its own lab and clients.
Semicolons separate the runs, and none was left out. A difference counts only if that of the medians is larger than 0.6.0's range.
Later commits were not timed. Among them are f1482e24, which changes when a carried write is shown, and 55b889c0, which changes when a client holds a request.

| Core-seconds that the host withheld | 0.6.0 | 0.7.0 |
|---|---|---|
| In the main job | 2; 66; 6 | 1; 5; 86 |
| In the closed loops | 0; 9; 0 | 1; 3; 1 |
| In the fleet | 0; 1; 0 | 0; 0; 0 |

## The main job
`kedge-lab run testing/workloads/harborline.toml --nodes 15 --scale 0.15 --clients 6000 --secrets 20000 --seconds 36` has all seven faults, and 720,000 requests.
No run showed a broken promise. Every run of both builds missed the full-size workload's bounds on p99 of reads and writes, which are 200 and 350 ms.

| | 0.6.0 | 0.7.0 | Difference |
|---|---|---|---|
| Right and on time, % | 99.99986 in each | 99.99958; 99.99917; 99.99986 | |
| Late requests | 1; 1; 1 | 3; 6; 1 | **2 more** |
| Derive, p50 ms | 1.0; 1.1; 1.0 | 1.0; 1.0; 1.2 | None |
| Derive, p99 | 4.6; 7.4; 4.5 | 17.8; 18.0; 11.6 | **13 ms worse** |
| Read, p50 | 72.1; 72.7; 72.0 | 72.1; 72.2; 73.8 | None |
| Read, p99 | 261; 260; 259 | 750; 750; 750 | **490 ms worse** |
| Write, p50 | 74.6; 77.3; 74.8 | 79.8; 81.3; 85.4 | **6.5 ms worse** |
| Write, p99 | 578; 762; 575 | 599; 636; 825 | None |
| A first key, p99 | 184; 187; 198 | 190; 192; 194 | None |
| Longest pause of writes, s | 0.45; 0.89; 0.47 | 0.48; 0.46; 0.88 | None |

While a region is cut off, its clients now [wait 600 ms](the-rig-at-0.7.0.md#the-standard-workloads-scaled-down) before they ask for a read elsewhere. That sets the reads' p99.
The median write probably pays for [the beats of lightly loaded nodes](lightly-loaded-nodes.md). The derives' p99 was not traced. Each build's longest pause came in the run from which the host withheld most.

### Beside the first working version
An earlier comparison ran the same command three times in turn, on the same kind of machine. Commit 96f816df is a development build of 0.7.0.

| | 7e1edea (`first-working`) | 96f816df |
|---|---|---|
| Right and on time, % | 84.2; 91.1; 94.6 | 99.99972; 99.99986; 99.99972 |
| Derive, p99 ms | 1,737; 1,074; 815 | 16; 35; 20 |
| Read, p99 | 1,790; 1,518; 1,045 | 751; 751; 750 |
| Write, p99 | 1,752; 1,576; 1,415 | 583; 882; 638 |

The reads' 750 ms again comes from the cut's 600. Every later run beats every earlier one, but the first version varies widely. The gains in p99 exceed its ranges, which for reads is only just so: 767 ms against 745. The gain in the share on time does not: 8.9 points against 10.4.

## A fleet's request
`kedge-lab bench --only fleet --seconds 30` has 6,000 clients on three nodes, at 20,000 requests a second. No request was refused. Each run was stopped before its idle part.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| The servers' µs a request | 57.4; 52.8; 48.1 | 50.0; 53.0; 52.9 |
| p50, ms | 2.85; 2.84; 2.85 | 2.84; 2.84; 2.83 |
| p99 | 18.0; 17.9; 17.7 | 17.8; 17.9; 17.8 |

The ratio of the costs is 1.00, so the target of 0.7 is missed. [The earlier 1.15](lightly-loaded-nodes.md#the-result) did not repeat. Windows of 5 s [catch the clients' start-up](the-rig-at-0.7.0.md#a-requests-cost).

## Closed loops
These are `./compare --runs 1 --seconds 2 --only ROWS`. No request was refused.

| Row | Build | Thousands a second | Thousands per CPU-second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `kedge3.http1` | 0.6.0 | 171; 163; 179 | 37.4; 34.9; 38.7 | 1.46; 1.52; 1.38 | 2.48; 2.62; 2.34 |
| | 0.7.0 | 177; 174; 172 | 37.9; 37.9; 37.1 | 1.39; 1.42; 1.43 | 2.36; 2.43; 2.51 |
| `kedge3.http1_stamped` | 0.6.0 | 366; 245; 304 | 59.6; 40.0; 49.5 | 0.60; 1.04; 0.69 | 1.41; 2.11; 1.45 |
| | 0.7.0 | 353; 342; 337 | 57.5; 55.6; 54.8 | 0.62; 0.62; 0.63 | 1.43; 1.42; 1.72 |
| `kedge3.http2` | 0.6.0 | 573; 515; 596 | 111; 99.5; 115 | 2.62; 2.92; 2.53 | 4.36; 4.83; 4.20 |
| | 0.7.0 | 607; 624; 558 | 116; 123; 107 | 2.49; 2.42; 2.70 | 4.08; 3.98; 4.42 |
| `kedge3.derive` | 0.6.0 | 4,377; 3,336; 4,538 | 923; 762; 963 | 0.33; 0.38; 0.32 | 0.62; 1.42; 0.65 |
| | 0.7.0 | 4,551; 4,743; 4,177 | 859; 886; 788 | 0.33; 0.32; 0.35 | 0.54; 0.55; 0.66 |
| `kedge3.batch` | 0.6.0 | 19,830; 17,113; 19,256 | 3,077; 2,633; 2,992 | 2.32; 2.66; 2.42 | 6.85; 7.63; 6.44 |
| | 0.7.0 | 19,155; 19,916; 18,919 | 2,853; 2,979; 2,801 | 2.27; 2.21; 2.31 | 7.03; 6.66; 7.10 |
| `kedge3.hmac` | 0.6.0 | 555; 494; 556 | 114; 99.2; 113 | 2.58; 2.85; 2.56 | 5.76; 6.51; 5.95 |
| | 0.7.0 | 556; 577; 545 | 119; 124; 110 | 2.43; 2.45; 2.52 | 6.72; 5.89; 6.50 |
| `kedge3.derive_one` | 0.6.0 | 6.03; 5.83; 7.29 | 10.0; 9.97; 13.0 | 0.16; 0.16; 0.13 | 0.37; 0.36; 0.28 |
| | 0.7.0 | 7.30; 7.15; 7.13 | 13.0; 12.5; 12.4 | 0.13; 0.13; 0.13 | 0.28; 0.31; 0.30 |
| `kedge5.get` | 0.6.0 | 531; 531; 613 | 75.2; 78.1; 90.7 | 2.71; 2.80; 2.38 | 6.01; 5.31; 5.08 |
| | 0.7.0 | 620; 592; 609 | 89.5; 85.1; 88.1 | 2.38; 2.48; 2.40 | 4.54; 4.92; 4.74 |
| `kedge5.get_one` | 0.6.0 | 1.38; 1.37; 1.55 | 1.21; 1.22; 1.38 | 0.69; 0.69; 0.61 | 1.39; 1.33; 1.17 |
| | 0.7.0 | 1.42; 1.38; 1.61 | 1.23; 1.20; 1.42 | 0.67; 0.69; 0.59 | 1.26; 1.39; 1.10 |
| `kedge5.put` | 0.6.0 | 32.7; 34.1; 40.3 | 6.06; 6.33; 7.38 | 11.5; 11.0; 9.34 | 21.5; 19.1; 15.6 |
| | 0.7.0 | 42.0; 39.1; 40.2 | 6.70; 6.29; 6.59 | 8.93; 9.61; 9.27 | 17.2; 15.8; 18.6 |
| `kedge5.put_4k` | 0.6.0 | 123; 114; 126 | 15.7; 14.7; 17.0 | 32.2; 34.6; 30.9 | 55.7; 62.7; 62.9 |
| | 0.7.0 | 122; 122; 117 | 16.0; 15.5; 15.1 | 33.0; 32.0; 32.9 | 53.1; 55.1; 58.0 |
| `kedge5.put_one` | 0.6.0 | 0.26; 0.30; 0.26 | 0.13; 0.14; 0.13 | 3.85; 3.02; 3.76 | 5.53; 7.22; 5.09 |
| | 0.7.0 | 0.38; 0.36; 0.40 | 0.15; 0.14; 0.15 | 2.58; 2.74; 2.44 | 4.00; 4.04; 5.36 |

Two gains exceed 0.6.0's range. The median lone write fell from 3.8 ms to 2.6, against a range of 0.8. And p99 of writes at saturation fell by 7.6 ms, against a range of 7.2, which is too close to rely on.
No other difference counts in either direction. That includes 18% more writes at 384 in flight, 13% more reads per CPU-second, and 7% fewer library derives per CPU-second.

### The peers
Vault 2.0.1, etcd 3.4.23, NATS 2.9.10 and the bare server ran in 0.7.0's turns.

| Row | Thousands a second | Thousands per CPU-second | p50, ms | p99, ms |
|---|---|---|---|---|
| `vault3.http1` | 19.2; 19.2; 19.2 | 4.75; 4.76; 4.77 | 11.3; 5.99; 9.20 | 88.4; 46.4; 48.3 |
| `bare3.http1` | 339; 311; 288 | 56.5; 51.8; 48.0 | 0.75; 0.77; 0.82 | 1.93; 2.05; 1.97 |
| `bare3.http1_stamped` | 313; 355; 273 | 52.2; 59.2; 45.6 | 0.78; 0.76; 0.82 | 2.08; 1.95; 2.11 |
| `bare3.http2` | 1,080; 1,130; 842 | 185; 191; 141 | 1.32; 1.26; 1.83 | 2.62; 2.66; 2.80 |
| `etcd5.get` | 46.4; 40.9; 49.9 | 3.10; 2.75; 3.16 | 31.6; 35.8; 29.8 | 70.5; 78.7; 60.2 |
| `etcd5.get_one` | 0.81; 0.73; 0.79 | 0.36; 0.32; 0.34 | 1.20; 1.34; 1.25 | 1.93; 2.05; 1.85 |
| `etcd5.put` | 28.1; 26.4; 28.1 | 2.12; 1.97; 2.12 | 11.8; 12.7; 11.8 | 32.4; 34.7; 31.9 |
| `etcd5.put_4k` | 41.9; 38.1; 41.7 | 2.68; 2.53; 2.72 | 96.2; 107; 95.2 | 159; 171; 155 |
| `etcd5.put_one` | 0.48; 0.54; 0.56 | 0.16; 0.19; 0.19 | 2.06; 1.79; 1.75 | 2.87; 2.63; 2.64 |
| `nats5.get` | 143; 136; 134 | 9.73; 9.35; 9.11 | 9.13; 9.37; 9.94 | 35.5; 35.2; 33.2 |

| 0.7.0 over a peer | Target | Ratio of the medians | In each turn |
|---|---|---|---|
| HTTP/2 derives per CPU-second, over the bare server | 0.85 | **0.63** | 0.63; 0.64; 0.76 |
| HTTP/1.1 with `Kedge-Time`, the same | 0.9 | 1.07 | 1.10; 0.94; 1.20 |
| Library derives, over the bare HTTP/1.1 server | 2 | 17 | 15; 17; 16 |
| HMACs per CPU-second, over Vault | 20 | 25 | 25; 26; 23 |
| Reads per CPU-second, over etcd | 10 | 28 | 29; 31; 28 |
| Writes a second, over etcd | 4 | **1.4** | 1.5; 1.5; 1.4 |
| The same at saturation | 4 | **2.9** | 2.9; 3.2; 2.8 |

The first two ratios were 0.76 and 0.90 [in 0.5.0](figures-of-0.5.0.md), on another host. The bare server's own runs differ by a quarter here, and Kedge is level with 0.6.0 in both rows, so neither move is shown to be Kedge's.
