# Sounding the network

## Problem
[Three real nodes collapsed](what-fills-the-tunnel.md) and stayed down, with idle cores. A node set its pauses and its admissions by its own CPU, and a full network shows only as delay and loss.

I gave the lab's toll a [tunnel](evidence/lab.md#a-toll-for-each-packet) that takes no CPU. Behind three of 10,000 packets a second, 2,500 clients and then 6,250 had nothing on time, and 2 to 9% when their rate had been a tenth for 13 s.
Seven or eight terms ended. Nine tenths of the clients' packets were then TCP: 3,000 to 5,500 SYNs a second, of which the idle nodes took 2,000. That held with a queue of 10 ms and of 100. The real one is seconds deep.
In the simulator, such a queue collapsed a fleet that needed only three quarters of it, once its clients had begun to hedge.

## Options
All but the last were only argued.

| Signal | Verdict |
|---|---|
| Each client backs off by its own losses | Three requests a second are too few samples. It would settle at a loss that the servers' links don't bear |
| The round trips of the servers' links | A slow registry would pace derives, which don't need it. A queue for each peer would hide the clients' from it |
| Gaps in a session's numbers, or a time in each datagram | They show only the way in. A gap shows a whole pause late, and a time changes the message |
| **Send a session its token again, and time the echo** | Kept. It covers both ways, delay and loss, and 0.4.0's library has the same code for the echo |

The result is one more wait for the pacer, so pauses, calls and the kernel's filter for SYNs follow from it. [The manual](../docs/internals/datagrams.md#a-full-network) has the rules.
The filter matters although the process never sees those dials: an ignored SYN is one packet, and an answered one that its client has given up is three.

## Each change
Goodput is the requests on time, as a part of the capacity. The simulator's figures are for three times the capacity behind a queue of 3 s, one seed each unless a range is given. They vary by 0.3 between seeds, so only large steps mean much.

| Change | Effect |
|---|---|
| One sign: not back 20 ms after the shortest round trip, aiming at a quarter | Real processes, 100 ms deep: about 1.25. At 10 ms it settled at that much loss, and nodes kept refusing reads. Aiming at 8% instead, the load's own slow clients kept pauses growing. So delay and loss each got an aim |
| A turn is one datagram, until it is answered | 0.53 to 0.74. A turn had lasted a round trip, so a deeper queue brought more datagrams |
| The turn that keeps a lease comes at a random time | 0.39 to 0.74. All had come 5.25 s after they were told, in waves |
| The last three soundings' delay stops calls | 0.85 to 1.11, with few and busy clients |
| It is also stated as the queue | A sudden start at three quarters of the capacity: 2,690 late to 1,700 |
| Calls grow by 3% a tick in a jam, not 7% | 0.76 to 1.11, then 1.24 to 1.34, over four seeds. Not halving pauses after a pass gave 1.01 to 1.22 |
| No way is first timed in a jam | Real processes, 4 s deep: about 0.35 to 0.7, with smaller changes beside it. Newcomers had taken the queue for their distance |
| Unanswered dials are sent once, and ever more rarely | Not measured apart. By count, a waiting client sends a third of a SYN a second at most, where it sent about 1.5 |
| Calling every session after a jam (not kept) | 0.71 without, 0.55 with |
| Pauses grow twice as fast (not kept) | With busy clients, 1.19 without, 0.68 with |

## A queue, or a longer way
Pauses can't shorten a longer way, so they would grow for ever. A full network passes as much as ever, so a jam is excused if it stands while the datagrams fall to a third.
My first rule for that excused a real collapse, in which dials had displaced the datagrams, and the second excused a queue in its last second. It now takes two such seconds, and most echoes back within 200 ms.
The test has a price: when 60 ms were added for all of a simulated crowd, it lost about two seconds' requests, and as many again 20 s later. The next test would come after 100 s.

On real machines, the last soundings of clients that had just left made a jam for the next to come, and 2,000 derives a second were late for 2 s. That is my reading of one node's log. A jam now needs 24 soundings within a second.

## Results
In the simulator, at three times the capacity, goodput went from 0 to 1.29 behind a queue of 3 s, and from 0.02 to 1.38 behind one of 15 ms. With few and busy clients it went from 0 to 1.13.
Where the CPU is the limit, it is 1.36 at three times and 1.35 at five, and 0.89 and 0.53 in the first 10 s. [Real machines](what-fills-the-tunnel.md#the-next-question) have their own entry.

On real processes, one run of each build, side by side on five cores each of a busy machine:

| | Commit 97bbead8 | 376d4fc7 |
|---|---|---|
| `toll/tunnel.toml`: derives on time a second while the fleet grows, where 4,200 had been | 277 | 358 |
| In the overload's last 10 s | 0 | 2,971 |
| On time from 2 to 10 s after the rate fell; then | 0; 0 | 91%; 99% |
| Terms ended; nodes that refused at some time | 8; 3 | **2; 3** |
| A node is paused and the sequencer killed, under 1,000 clients: late derives | 0 | 0 |
| `toll/stalls.toml`: late derives, for 3 s and for 10 | 9,770 and 30,783 | 9,349 and 30,719 |
| `toll/two-regions.toml` with 6 nodes and 1,000 clients: late derives after the restart | 8,321 | 5,596 |
| `toll/arrivals-5x.toml`: on time in the third to sixth second after the rush, % | 83, 95, 100, 100 | 86, 95, **96, 99** |

## What is left
- A deep queue fills before any client can be told. At three times the capacity, 3 s of it take about 10 s to drain, and meanwhile a term can end.
- When answers first get slower, each client spends its credit on hedges. In the simulator that was half as many datagrams again, which turns a load near the capacity into an overload. It may also be why `toll/capacity.toml` starts late.
- A client that has never had a lease, or has lost its sessions, returns later if the registry answers while all its nodes are silent: by up to an eighth of that time, or about 30 s. Not measured.
- Clients on TLS get no pauses, and give no soundings.
- A new client makes over four dials where three would do.
