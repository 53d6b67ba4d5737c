# What a fleet's request costs since 0.6.0, and what the fixes since 0.7.0 add

## Problem
In short runs, 0.7.0 served 0.87 times as many of a fleet's requests for each CPU-second as 0.6.0. The aim was 0.6.0's figure again.

**It is missed.** The cost is that of 258fb042, and was above 0.6.0's in all six pairs of runs, by 3 to 33%.

## The runs
`kedge-lab bench --only fleet`, for 26 or 30 s, in release builds that took turns on an idle machine of 32 cores. Each row is from another machine. Figures are the servers' µs a request.

| Earlier build | | Later build | |
|---|---|---|---|
| 0.6.0 | 53.2, 55.6, 52.5 | 24be47ac | 55.1, 57.4, 60.7 |
| 0.6.0 | 47.1, 48.1, 56.4 | With [fewer blocks and hand-overs](fewer-blocks-and-hand-overs.md) | 61.6, 64.0, 63.5 |
| 258fb042 | 53.1, 51.3, 54.6 | The same, but for the hand-overs | 53.0, 50.7, 58.3 |

In the second row every thread was dearer at the same number of wake-ups, even those that only sleep or sync. So much of that row is probably the machine's, but it struck the same build three times, and is not explained.

## The trace
| Medians of the first row: cores; wake-ups a second | 0.6.0 | 24be47ac |
|---|---|---|
| Client threads | 0.60; 2,600 | 0.63; 2,520 |
| Nodes' protocol | 0.138; 1,520 | 0.160; 1,690 |
| Their syncs | 0.087; 1,850 | 0.103; 2,110 |
| Their notes | None | 0.011; 200 |
| Replicas' protocol | 0.133; 1,570 | 0.151; 1,640 |
| All | 1.03; 9,030 | 1.14; 9,760 |

The servers wake 8% more often. Two things that are worth their price explain most of that: [the mark's file has its own job](two-syncs-at-once.md), since 0.7.0, and each node now keeps a note outside its data.
A bare UDP server takes 8 µs, and [the limit](lightly-loaded-nodes.md#where-it-goes) is about 25. Sending takes 21% of the profile, of which 8 points wake the client on loopback. Receiving takes 3%, and allocating 3%. No function of Kedge's has over 1.1%.

| Tried | Result |
|---|---|
| One wake-up for a sync's two results | Kept. The nodes' protocol wakes 1,610 times a second |
| One code unit for each crate | It had not built after 7 minutes, beside two builds that took 4.5. A trial of jemalloc was lost with that run |

What stands in the way is [as before](waits-for-memory.md#what-stands-in-the-way): wake-ups with cold caches, whose number the allowed waits set. What is left to take is a percent at a time, and the machine drifts by ten.

## A search for each request
A profile of a node with 50,000 clients and a platform's policy had binary searches at a tenth of its client threads. The benchmark's fleet has no mappings, and so can't show that.
A client was spared a search of its CA's mappings only while they were those of its handshake. So after one new mapping for anyone, every connected client searched them again, for each check of each request.

Now it remembers the last form of its CA that gave it the same app and access. A client whose access has changed still searches. The cause was read from the code, and the profile has not been taken again.
`a_change_of_others_mappings_costs_a_connected_client_one_search` counts the searches.

## What the fixes cost
`kedge-lab bench --only derive,get,put,put_plain,list --seconds 2` on three nodes. Figures are thousands for each CPU-second: the median of three runs, and their range. The last two columns are from another machine.

| | 0.6.0 | 24be47ac | The same, without wiping | 258fb042 | With fewer blocks |
|---|---|---|---|---|---|
| Derives | 912 (872–944) | 816 (810–840) | 808 (790–813) | 808 (786–852) | 866 (825–916) |
| Reads | 100 (92–104) | 104 (93–104) | 110 (100–111) | 111 (107–115) | 110 (101–116) |
| Writes | 10.4 (9.8–10.5) | 9.6 (9.4–9.6) | 9.9 (9.7–10.4) | 10.7 (10.5–11.2) | 11.5 (10.9–11.6) |
| Plain writes | 4.7 (4.2–5.0) | 4.4 (4.3–4.4) | 4.3 (4.2–4.5) | 4.9 (4.8–4.9) | 4.9 (4.7–5.1) |
| Lists | 8.5 (7.8–8.9) | 8.0 (7.8–8.1) | 8.5 (7.9–9.3) | 8.3 (8.0–8.8) | 8.0 (7.9–8.1) |

| Fix | Cost |
|---|---|
| Wiping freed memory | 7% of a read's CPU, 4 to 6% of a write's or a list's, and nothing for derives. In a fleet it was not timed |
| A node's note | 1% of a fleet's CPU, and of writes' on 15 nodes |
| More audit work | Its threads have 1.6% of the writes' CPU on 15 nodes, where they had 1.5% |
| One more hash of each write | Not timed alone. See [the highest rate](fewer-blocks-and-hand-overs.md#result) |

The derives' loss is older than 258fb042. Three nodes' rate of writes is 5% below 258fb042's: 45.3 (42.3–46.0) against 47.6 (47.5–50.3). Whether the fixes or the wait for a stored block cost that was not separated.
