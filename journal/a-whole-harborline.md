# A whole Harborline on one machine

## Problem
40,000 clients on six nodes [had been 4% on time](datagrams.md) on one machine, with 12 cores in the kernel and the lab blaming its own lag. The library's 120,000 UDP sockets were the suspect.

## What the profile showed
I did not get that figure again. The same run was 84% on time beside other work, and the load took 11 cores, or about 80 µs a request. Nothing in it stood out:

| The load's time | Share |
|---|---|
| The kernel, in all | 36% |
| Of which sending, with delivery on loopback | 12% |
| Of which looking for a free UDP port | 4% |
| Checking leases' signatures | About 10% |

The search for a port is the likely cause of the old figure. It walks the table, and 20,000 of an address's 28,000 ports were in use; a client that finds none tries again at each probe. That is a cost of one machine
playing a fleet, so the library keeps a socket for each link, which is how it hears that a node's process has died.

`testing/lab/regions.py` gives each region a network namespace with 52,000 ports an address, and carries the packets between regions through TUN devices with their delays, for under one core.
With it `six-nodes.toml` had **none of 10.65 million requests late,** with a node killed halfway. That was one run, with 50,000 secrets on a RAM disk and three client threads a node. The busiest node used under two cores on average.

## Beats
A beat used the process's clock, so a node whose host froze that left a crowd unanswered until it dialled. Beats are now timers of the kernel's.

Half a Harborline, one run each on a busy machine. Medians are in ms.

| Beats, ms: glance, reads, writes and leases | Delays | Servers' cores | Derive | Read | Write |
|---|---|---|---|---|---|
| 0.2.0, of which 7% of derives were late | Yes | 7.2 | 2.3 | 86.5 | 85.2 |
| 1, 8, 8 | Yes | 4.3 | 1.3 | 80.3 | 80.3 |
| **1, 4, 16** | Yes | 4.4 | 1.0 | 76.7 | 84.5 |
| 1, 4, 24 | Yes | 4.2 | 1.1 | 77.8 | 90.0 |
| 2, 8, 32 | Yes | 3.5 | 1.8 | 80.9 | 95.7 |
| 1, 8, 8 | No | 4.6 | 1.3 | 10.9 | 11.1 |
| **1, 4, 16** | No | 4.3 | 1.0 | 7.3 | 14.6 |

Reads are twelve times as many as writes, so they got the shorter beat. **A third of 0.2.0's CPU is still missed,** and only longer waits came nearer to it. The client threads' profile is flat: a third is sending,
of which over half is delivery on loopback, and no function of Kedge's has over 4%. `sendmmsg` could save about 3%, and was not built.

On 60 machines a node has 2,000 sessions, and the beat cost reads 2 ms and writes 3 or 4. So below 3,000 sessions only leases wait.

## Fail-overs
Nine nodes and 1,200 clients, side by side with 0.2.0 on a busy machine. Avoidably late requests:

| Workload | 0.2.0 | 4302fc3 |
|---|---|---|
| `lost-region` | 0 | 0 |
| `leader-region-cut`, twice | 0, 1 | 3, 2 |
| `frozen-region`, twice | 54, 31 | 77, 28 |
| `stalls` | 3,651 | 3,093 |
| `registry-outage` | 11,932 | 13,006 |
| `nodes-restart` | 18,433 | 29,176 |

The last two settle nothing. That build's load put most of them down to its own lag, which a fault in its pacing overstated. With that mended and three load processes, `registry-outage` gave
6,401 for 0.2.0 and 5,826, and `nodes-restart` 2,928 and 4,555. **So a restart of all nodes is slower than in 0.2.0,** by about 0.4 s of traffic. My guess is that no closed connection tells a resting client.
