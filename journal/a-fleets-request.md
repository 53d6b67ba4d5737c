# What a fleet's request costs

A closed loop derives a key in 2 µs, because many requests share a packet. A fleet's clients ask one request at a time, and in
0.4.0 each cost the servers 4.7 times what it costs a bare UDP server that only opens, derives and seals. The aim was half of that.
Across regions, a median read or write was allowed to take 10% longer, and a derive 1 ms.

The measure is `kedge-lab bench --only fleet`: 6,000 clients on three nodes and three replicas, at 20,000 requests a second.

## The result

**The cost fell by 40%, so the aim was missed.** These are three runs of each build, in turn, on a quiet machine of 32 cores. The later build, 62657912, has other changes too.

| | 0.4.0 | Now |
|---|---|---|
| Servers' µs a request | 77.7, 79.3, 84.0 | 48.9, 45.3, 47.6 |
| Median wait, which is a derive's, ms | 1.93 to 1.97 | 2.84 to 2.85 |
| 99th percentile, ms | 7.5 | 17.9 to 18.1 |
| An idle client's µs a second | 33, 34, 30 | 27, 28, 29 |
| A lone client's median read, ms | 0.48, 0.47, 0.50 | 0.43, 0.44, 0.42 |
| Its median write, ms | 1.96, 1.91, 2.09 | 2.25, 1.87, 2.15 |

Over half of what is left is on the nodes' client threads, where sending alone is nearly a third. A derive has used its allowance, and a write most of its own.

## The profile

It was flat. No function of Kedge's took over 1%, and the top ones were those that first touch memory: the allocator and the table of sessions.
A replica took 130 µs for each wake-up, to handle one small message. So the cost is wake-ups with cold caches, and the remedy is fewer of them, not faster code.

## Each change by itself

These ran on a crowded machine, without link-time optimization. Its speed changed twofold within half an hour, so only neighbouring rows compare.
Each figure is one run.

| Step | µs a request | Wake-ups a second: client threads; nodes' protocol; replicas' protocol; syncs |
|---|---|---|
| Before | 115, 120 | 5,400 to 7,900; 2,900; 3,600; 4,000 |
| Beats of 2.7, 16 and 32 ms while busy, in place of 1, 4 and 16 | 84 | 4,200; 1,600; 2,200; 2,700 |
| One block for a volley of writes, not carried inside a region | 74. Two more runs, one under the profiler and one whose start overloaded the nodes, gave 113 and 117 | 3,500; 1,300; 1,800; 1,400 |
| The second reader leaves | 76, or 70 once it had left | 1,500; 1,100; 1,400; 1,350 |
| Fewer allocations for a derive, and renewals every 64 ms | 68, 69 | The same |
| Replies sent together (not kept) | 66, 62 | The same |

**Longer beats** apply only while callers keep a thread busy. A count of sessions would have slowed a lone request among idle clients.
The periods come from the allowance: half of the added period is the added median. Beats of 4, 16 and 48 ms had been tried before, and cost a derive 1.5 ms and a write 23.
At 2.7 ms the median still rose by 1.0 to 1.2 ms, so the socket is read every 2.3. All periods divide 64 ms, so that the beats coincide, and a request that is read at a beat leaves with it.
Inside one region the price is large in proportion: a busy fleet's read waits 8 ms for its beat where it waited 3, and a write 16 where it waited 9.

**One block for a volley.** The sequencer's own node's writes arrive first, and got a block to themselves. A fixed wait would have slowed every lone write. So the sequencer
remembers whether the last 16 writes that came after a pause were followed within 1 ms, and waits only if half were. Carrying such a block inside a region
doubled the replicas' syncs, to save one sync's time.

**The second reader** joined during the rush of handshakes, and never left. The first guess was that it was really behind. But one burst in 5 s
kept it, and a call for help that was stored while it helped brought it back at once. With two readers a node wakes twice, and asks for two rounds at each beat.

**Renewals** are all that an idle client asks for. Renewing less often would shorten the outage that a lease outlasts, so they wait for a longer beat instead.
A client times its reads' hedges by its renewals too, and would have hedged 100 ms late. So a renewal now moves that estimate only as far as it must, given that
up to 64 ms of it was the beat. A client of 0.4.0 lacks that rule, and hedges its reads later. A lease that has ended comes back 24 ms later on average.

**Sending replies together** should have kept the kernel's long path from emptying the caches between two answers. Against the other threads' time in the
same runs, the client threads gained 0 to 3%, which is noise. The commit "Lengthen a busy node's beats" has it, and the next removes it.

## Across regions

With 80 ms between three regions, behind simulated network cards, one run each, and the socket still read every 2.7 ms:

| | 0.4.0 | Now |
|---|---|---|
| µs a request | 56.7 | 44.9 |
| Median derive, read and write, ms | 2.6, 97.2, 101.7 | 3.6, 100.3, 108.8 |
| Quorum checks; blocks; hedged derives, a second | 478; 91; 143 | 231; 64; 278 |

The gain is smaller there. A beat's writes reach the sequencer at different times from each region, and every block is carried, so it costs the registry two commits.

## Three beats for writes

With a beat of 32 ms, a median write across regions took 15% longer than 0.4.0's. Each option ran at least three times, in turn with that beat or with 0.4.0, on one of three machines.

| Periods of glances, reads and writes, ms | Median write across regions, ms | A fleet's request in one region |
|---|---|---|
| 2.3, 16, 32 | 94 to 96 | |
| 2.3, 16, 16 | 85 to 86 | 14% dearer |
| 2.1, 13, 21 | 87 to 88 | 11% |
| 1.8, 16, 21 (commit 0f617081) | 86, 86 and 93. A derive is 0.6 ms quicker in one region | 15%, 14% and none |
| **2.3, 16, 21** | 86 to 87 | 2% at the median of six pairs. Two on a disturbed host had 14% and 170% |

I first kept the rule that each period is a whole number of glances, which takes more glances, and those cost more than the blocks did. Now a beat for writes comes after 10, 9 and 9 glances.
The price is the aim of half, which had been met with no margin.

## Blocks in a large cluster

In the simulator, which has no beats, the median write of 60 nodes had crept from 74.25 ms to 74.75, its test's limit. The cause was not found. Of the 10 ms above the
round trip, 3 were the wait for the next block. So nodes beyond the first 30 now add 60 µs each to the spacing, not 100. That saves about 1 ms at 60 nodes, and allows a
quarter more blocks there, and half more at 200. 80 µs for every node saved the same, but let small clusters make more blocks too. It also left the scripted rollback
`a_shown_loss_begins_below_the_versions_that_were_given_out_again` with no kept write to check, which was not looked into.

## Not tried

- Holding a carried block's anchor until the next block, which would halve the registry's commits across regions. The sequencer's window would take the hold for a queue.
- Shifting each region's beat by its distance from the sequencer.
- Sending all of a small cluster's quorum checks to one replica.
- Making room in a node's log ahead of its writes, as a replica does, so that a sync needs no commit of the file system's journal.
