# Too many writes

## Problem
Three things went wrong when writes queued. A flood got 71% of the peak rate. Just past saturation across regions the cluster took
18,000 writes a second, where it can take 25,000. And after the best region was lost, writes were refused for 5 s.

## A flood
In a flood, about half of a client thread's time went on reading, decoding and answering frames, so no node can make a refusal free.
The library therefore holds writes back after a refusal. The node now refuses before the write waits for a turn, and the protocol's
thread gives room back without the lock that refusals take.

The library's first rule was TCP's: one more write in flight for each round trip. It restored most of the rate, and starved clients. Whoever was
refused throughout the first burst stayed near one write in flight, and the node's room went to those who came first.

`put_flood` on an otherwise idle 32-core machine, 2 s a run, variants alternating. `put_4k` gave 91 to 103 in the same runs.

| Library | Node | Thousands a second | The slowest client, over the mean |
|---|---|---|---|
| One more for each round trip | Shares by app | 79, 86, 88 | 0.01, 0.03, 0.02 |
| The same | And by instance | 83, 82, 84 | 0.27, 0.32, 0.12 |
| At least 32, and a quarter more for each answer | By app | 88, 79, 90 | 0.28, 0.36, 0.34 |
| **The same** | **And by instance** | 89, 82, 82 | 0.68, 0.58, 0.62 |
| At least 16, and a half more | And by instance | 82, 86, 79 | 0.48, 0.61, 0.51 |
| The same | And twice the room | 84, 88, 85 | 0.29, 0.27, 0.36; p99 rose from 450 ms to 630–820 |
| No limit; only its 40 ms pause | And by instance | 74, 72, 73 | 0.76, 0.82, 0.84 |

A floor of 32 also let 4,000 requests through to a cluster that refused every one, which a test caught. So the floor applies only
after a write that got in.

My first rule for instances let each hold eight times what its app could still take. It changed nothing (0.02), most likely because that
margin came to a few writes, which dozens of clients used up at once. Now modest instances have a reserve beyond their app's usual share.

## Just past saturation
A congested node held its share of a fixed 12 MiB. By the numbers that is under 300 ms of work on those machines, less than a far
node's write takes under load, so the pipeline ran part empty. Every node sees every block, and so knows the cluster's rate. The nodes
together now hold what was applied in the last 750 ms, and never less than before.

`write-flood.toml` on one machine (`--nodes 9 --secrets 5000 --clients 300 --scale 0.5 --seconds 30`) offers 40,000 writes a second for 10 s.
In one run each, the old build answered 31,000 to 38,000 in each second, and the new one 36,000 to 40,000. Of all requests, 2.4% and 0.25% were refused.

## A lost region
`testing/workloads/lost-region.toml`: 30 nodes and 1,000 writes a second on 12 cores, one run each. The recorded waits from separate machines stay
near 1.6 s for seconds while writes flow, which points at a queue behind a small window. Cold links make every wait long, so the window
never grew from 1 MiB, and that is barely above this load when a block takes half a second. A term now starts with 4 MiB, in blocks as
small as before, and keeps it for 2 s.

The logs also showed the term ending 707 ms after the new leader's election, although its grace is 300 ms. It applies the old leader's last
anchors only then, and took them for a sign of life from the dead sequencer. In the registry's test world, that made 4 of 10
timings take 1,640 to 1,800 ms instead of about 1,260; now the worst takes 1,400.

| | Refused writes | Longest pause | Median wait in the second and third second after the cut, ms |
|---|---|---|---|
| Before | 621 | 2.38 s | 1,188 and 541 |
| The larger first window | 563 | 2.38 s | 1,079 and 293 |
| Both, and [quicker turns to another replica](links-that-keep-breaking.md) | 133 | 1.83 s | 670 and 215 |

The rest were sent in the first moments, and the pause itself used up their 2 s: about 0.9 s for the election, 0.3 of grace, and 0.7 to commit the
term, dial and store. Warm links would save about 0.3 s, but nodes can't know the next sequencer unless the registry gives up choosing the
freshest. That was not built. The lab adds its delays outside TCP, so it shows no slow start.

## Result
Old (823be1b) and new alternately on a quiet machine, three runs each:

| | Old | New |
|---|---|---|
| `put_flood`, thousands a second | 48, 50, 47 | 77, 75, 68 |
| `put_4k` | 76, 69, 61 | 88, 89, 88 |
| The one over the other, by medians | 69% | **85%** |
| The slowest client, over the mean | 0.43, 0.33, 0.42 | 0.57, 0.58, 0.63 |

90% is still missed. The flood writes 61,440 names and `put_4k` 4,096. In the flood's profile, compaction took 10 to 14% of the sequencer's
thread, which may be the whole gap; a row with equal names would tell. Neither the rule for just past saturation nor the larger
window has run on separate machines.
