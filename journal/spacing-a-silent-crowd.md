# Spacing a silent crowd

## Problem
[Pauses](servers-set-the-pace.md) work only once a client has been told one. With 11,000 clients on three nodes that share a core, each client sent about 15 datagrams in an overload's first 5 s, and 10 SYNs in the first 12.
The core moves about 35,000 packets a second, so for 12 s it did little else. Slower probes for all would cure that, but small fleets were already too slow to return after a cut in their own network.
And where packets are free, a turn brought under one request on time, so goodput at five times the clients had fallen from 0.4.0's 0.83 to 0.65.

## Options for a silence
| Design | Verdict |
|---|---|
| Double the time between probes | On paper. It slows every small fleet |
| Ask a replica, and probe quickly if it is silent too | On paper. A swamped or firewalled beacon would speed a whole fleet up |
| Tell every session to pause as an overload begins | On paper. The nodes got only 5,000 packets out in the first second |
| **With each lease, a node says how crowded it is** | Kept. A silent fleet's total no longer grows with its size, until probes are 4 s apart |

## Each change
These are the simulator's figures. Goodput is the requests on time, as a part of the capacity. Changes that share a row were not measured apart.

| Change | Effect |
|---|---|
| The spacing. A turn comes sooner for two fresh requests. A late datagram is answered, not dropped with a pause in a packet of its own | Where packets are free, 0.65 to 0.94. With a toll, 1.01 to 1.37 at three times, and 0.88 to 1.34 at five |
| A crowd hangs up its dials after 0.8 s | Nothing here, where a SYN is never repeated at a cost. On real processes, with the first row, the most SYNs in a second fell from 18,000 to 4,800 |
| A node notices that it was stopped, calls everyone, and turns dials away meanwhile | The first second after a stall of 3 s: 70% on time to 99%. I had blamed the dials. But packets had been lost before the kernel dated them, so no call was made |
| Pauses of up to 20 s, and a turn only when the lease needs one | At six times, 0.74 to 0.93, but at three, 1.35 to 1.29. On real processes at five times, 6,300 to 8,100 a second |
| Dials spread over ten spacings, not six, also once the lease has ended | The first 10 s at five times: 0.31 to 0.50 |
| Pauses of 100 to 250 ms grow slowly (not kept) | On real processes just past the capacity, 1,700 to 7,500 were late, against 1,000 to 4,500 without |

## Results
Three nodes share one core and pay 20 µs a packet. 0.4.0 carried 2,250 clients and collapsed with 3,000, so the capacity is taken as 7,500 requests a second. This build kept 76 to 89% of 3,000 clients' requests on time,
so against its own capacity the multiples and the goodputs are about a sixth lower. Three runs each, in turn, on a machine that ran nothing else, at commit 1dd67573:

| | 0.4.0 | Now |
|---|---|---|
| `toll/one-app.toml`, 4,500 clients: goodput in the second 10 s, % | 0, 0, 0 | 135, 125, 148 |
| In the first 10 s | 5, 4, 6 | 91, 87, 109 |
| Its reads on time in the second 10 s, % | 0 | 93, 89, 96 |
| All on time again, s | Over 7 | 1 |
| `toll/stalls.toml`, 1,500 clients: on time in the first and the second second after 3 s, % | 13 to 14; 74 to 82 | 30 to 39; 84 to 88 |
| After 10 s | 12 to 20; 80 to 95 | 39 to 49; 94 to 96 |
| `toll/capacity.toml`, 2,250 clients: late, of 150,000 | 4, 0, 190 | **917, 2,455, 440** |
| `grey/leader-region.toml`, nine runs with two processes of load: late | 0 to 18 | 0 to 12 |
| Its pause in writes, s | 0.60 to 0.82 | 0.60 to 0.71 |

With 200 apps, on ten cores of a busy machine, and with the door's later filter. 0.4.0 was not run beside these. No term ended, and no node stopped.

| Clients | Goodput in the second 10 s, % | In the first | 95% on time again, s |
|---|---|---|---|
| 6,600 | 115, 140, 125 | 62, 80, 44 | 2, 1, 2 |
| 11,000 | 136, 82, 99 | 47, 23, 31 | **3, 3, 3** |
| 11,000 before these changes, with a load that lagged | 86 | 8 | 2 |

At five times the clients, over one whole run, each of the 50 largest of 200 apps had at least 10% of its derives on time, and about 31% of their reads and writes were. For the smallest 100 it was 31% and 54%.

In the simulator, 250,000 clients at three times the capacity kept a goodput of 1.42, and 76%, 99.5% and then all were on time in the seconds after it. That is one run, on commit 2a9ba37c.

## Costs, and what is left
- **A load that starts at the capacity has more late requests than with 0.4.0,** nearly all in its first 3 s. The cause was not found.
- At five times, a client still sends five to eight datagrams before it knows of a silence. With one answer and a dial, that is about 3 s of the core, so the first 10 s could reach about 70% of the later goodput. They reach a third.
- When such a load falls, 22,000 sessions need a call, and each client four more packets. That is over 2 s of the core, and it takes 3.
- After a stall at two thirds of the capacity, about 300 µs for each client must fit in the third that is free: over 1 s, by estimate. The aim of 0.5 s is missed.
- A crowd is slower than before to fall back to TLS, to search for other nodes, and to return after a cut in its own network: up to 6 s for that, in the simulator. Heavy loss should cost it more too, which was not measured.
