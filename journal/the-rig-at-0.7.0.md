# The regions' rig, and the main job, before 0.7.0

[The last runs at full size](where-the-time-goes.md#the-second-table) left it open whether the build had got worse, and three figures had no cause.

| Question | Answer |
|---|---|
| Had the main job got worse? | Its logins had: [a lagging client hurried](bugs/a-lagging-client-hurried.md), and [replicas signed for nobody](bugs/certificates-for-nobody.md). Both are mended |
| A deaf leader's 1,919 late requests | [An old stall](bugs/a-deaf-leader-kept-its-followers.md), now shorter |
| A request at 1.15 times 0.6.0's cost | [It did not repeat](#a-requests-cost) |

## The rig
Release builds ran on six cores of a busy machine. No promise was broken. The three runs are of a build that also [wakes for its first refuge](bugs/a-young-client-without-a-refuge.md#not-landed-a-refuge-on-time), which did not land.
There was no time to repeat them all without that. The last column has what was repeated, on other seeds. Its deaf leader ran on 7311b48b.
**That column is worse, and it is the build that landed.** Whether the refuge, the seeds or the machine made the difference is not known.

| Late requests | Target | Seeds 301 to 303 | 55b889c0, from seed 401 |
|---|---|---|---|
| us-west cut off | 14 | 0, 0, 1 | 5, **35**, 7 |
| us-east cut off | 14 | **21, 18, 18** | **35** |
| eu-west cut off | 14 | 2, 3, 3 | **83** |
| Killed | 14 | 0, 4, 2 | 2, 2, 0 |
| Frozen | 14 | 11, **17**, 9 | **15**, **435**, **26** |
| Flapping | 14 | 1, 1, 2 | 7 |
| Deaf leader | 14 | 0, 4, 2 | 8, 2, 7 |
| Surge: % on time during it | 80 | 100, 100, 99.8 | 100 |
| Two regions: seconds from their service until 99% | 3 | **4, 4, 4** | **4** |
| Crowd: % on time from 3 to 23 s after | 99 | **93.9, 93.0, 93.2** | **93.3** |

| Miss | What is late |
|---|---|
| us-east | Only new clients' requests. Their [floor](a-login-in-an-opening.md#options-that-were-not-built) is 280 ms. Most came in the cut's first 3.5 s in two runs. In an earlier one, two logins in other regions then took over 2 s, which is not traced |
| Frozen | 13 of the 17 were new clients'. Of the 435, 334 came in one half second, 3.5 s after the thaw, from every region and beside a queue. That is not traced. Another 54 were settled clients' as it began |
| The other cuts | Of us-west's 35, 30 came as the cut healed, with the load up to 100 ms behind. Of the 83, 56 came in one half second in the middle of the cut, with the load up to 132 ms behind |
| Two regions | The servers served after 2 s. The load then lagged by up to 250 to 550 ms |
| Crowd | It is 99% only 10 or 11 s after the rate falls. Nothing was tried |

## The standard workloads, scaled down
Both ran side by side on an idle machine of 32 cores, each on 9 nodes for 120 s, so with their faults twice as dense. The builds took turns, and the later is that of the three runs above.

| | a0ce5748 | Mended |
|---|---|---|
| **`quarter-million.toml` at 5%,** with 250 apps: late of 3.6 million | 89, 82, 83 | 5, 8, 3 |
| p99 of a read; of a first key, ms | 183 to 184; 425 to 430 | 161 to 163; 237 to 240 |
| The servers' cores | 4.9, 4.7, 5.2 | 5.5, 5.5, 5.3 |
| Seconds until all 12,500 clients had a key | 62, 70, 51 | 32, 5, 24 |
| **`harborline.toml` at 8%:** late | 0, 0, 1 | 0, 0, 0 |
| p99 of a derive, ms. Its bound is 80 | 66, 66, 66 | 66, 66, 66 |
| Of a read: 200 | 156, 155, 155 | 155, 156, 156 |
| Of a write: 350 | 203, 178, 156 | 207, 186, 291 |
| Of a first key: 800 | 248, 208, 213 | 176, 183, 160 |

The servers' tenth more is probably [the shorter read beat](lightly-loaded-nodes.md), which took 7 ms off the median read. Why connecting takes 5 s in one run and 32 in another is not traced.

During the cut itself, p99 of reads is 753 ms in both builds: a crowd hedges a read after 600 ms. So a run whose faults are seven times as dense misses that bound.

## A request's cost
`kedge-lab bench --only fleet` times a fleet from 10 s after its last client came. On six cores of a busy machine:

| | 0.6.0 | Later builds |
|---|---|---|
| µs a request, in turn | 59, 54 | a0ce5748: 50, 54. b9609f17: 55, 66 |
| Samples of all servers' threads, in two profiles of 5 s | 13,140; 12,050 | 13,590; 12,140 |
| System calls in those | 286,000; 275,000 | 295,000; 285,000 |
| Cores from 14 s after the last client, each 2 s, in one run | 0.95 to 1.27 | 1.04 to 1.22 |
| Leases a second | 3,150 | 3,850 |
| Handshakes end, after the last client | At once | After about 14 s |

No thread's share of the profile differs by more than two points. The machine's own speed drifts by more than the builds differ.
Two things are real, and small. A quicker rush has more of its spares turned away, whose handshakes then fall into a short run. And a renewal that rides with a request comes early, so there are a fifth more, not the 7% that was simulated.
Whether those made all of the earlier 1.15 is not shown. Time a fleet for 30 s, not 5.

**The target of 0.7 stays missed,** and nothing was tried. The client thread's kernel has 28%, its own code 21%, the protocols' threads 31% and the syncs 15%.
