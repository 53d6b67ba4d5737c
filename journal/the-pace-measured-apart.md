# The pace, measured apart from its design

## Problem
[Credit and calling back](servers-set-the-pace.md) were first measured at an assumed capacity of 1,500 clients, and over the second half of an overload. This check used the measured capacity,
looked at the first half too, and asked what ordinary clients lose. The lab checked every answer under load, and none was wrong. Commas separate runs. All figures predate 708f5f65, which spares some dials.

## Overload
Commit 32d35e6c, on an otherwise idle machine, with up to four clusters on separate cores. Three nodes share one core and pay 20 µs a packet. Clients of 200 apps make 3.3 requests a second.
2,200 clients were 99.1% on time and 2,750 were 95.4%, so the capacity is 2,200, or 7,300 requests a second. Goodput is the requests on time, as a share of that. Each overload lasts 20 s.

| Excess | Goodput in the last 10 s, % | Target | In the first 10 s | 95% on time again, s (target 2) | Terms ended | Nodes stopped |
|---|---|---|---|---|---|---|
| Clients × 3 | 97, 97, 95 | 90 | 28, 18, 25 | 2, 1, 2 | 0 | 0 |
| Clients × 5 | **54, 64, 58** | 75 | 13, 9, 11 | **3**, 2, **3** | 0, 0, **1** | 0 |
| Requests × 5 | 120, 140, 132 | 90 | 76, 74, 84 | 1, 1, 1 | 0 | 0 |
| Clients × 2, all of one app | **57, 60, 56** | | 36, 45, 44 | **4, 4, 5** | 0 | 0 |
| 1,000 new clients a second | 93, of an assumed 200 | 70 | | **6** | 0 | 0 |
| Clients × 3, of release 0.4.0 | 6 | | 5 | 3 | **1** | **1** |

Terms are counted over the whole run, less the founding one.

- **The onset still collapses.** In its third and fourth seconds, goodput at three times the clients was 2 to 3%. On another machine, 3,200 clients made 2,545 dials in a second, and finished no handshake.
  Their eighth second had 5,537 requests on time, against 1,532 with 0.4.0 (one run each). At five times the clients, 670 to 1,060 dials a second went on in the last 10 s, and none finished.
- **A fleet of one app gets no reads:** none of 1,320 a second was on time, in all three runs, while a third of the derives and three quarters of the writes were. With 200 apps and three times the clients, 63 to 65% were.
- **A rush of new clients makes settled ones late.** The 93% counts only first requests. Settled clients asked for a quarter of the capacity, and 23% of their derives were on time.

## Two regions return
The same machine: 2,000 clients, 2% of them plain, 15 nodes and 5 replicas, with a toll. Two regions are down for 20 s. Old and new ran side by side.

| | 0.4.0 | New | Target |
|---|---|---|---|
| 99% on time again, s | 5, 5, 7 | 3, 3, 2 | 3 |
| Packets to a replica for a client-second without a lease | 1.92, 1.91, 1.93 | 0.096, 0.092, 0.096 | 0.1 |
| Dials for each client | 7.7, 7.7, 10.6 | 4.8, 5.7, 4.6 | |
| Handshakes for each client | 5.0, 5.3, 6.3 | 3.7, 3.9, 3.7 | One for each lost node |
| Sent by the replicas, MB | 179, 176, 201 | 50, 47, 51 | |

## Stalls and ordinary faults
Commit cebb7f5c or a build just before it, on a busy machine. The figure is the seconds from a fault's end to the last late request. The script's clock can lead the load's by up to a second, so smaller differences mean little.

| Fault | 0.4.0 | New |
|---|---|---|
| Stalls of 3 and 10 s; 100 clients, no toll | 0.1 and 0.1 | 0 and 0 |
| Stall of 3 s; 1,000 clients, toll | 2.8, 1.2, 0.9 | Void, 0.7, 0.7 |
| Of 10 s | 2.4, 1.2, 0.8 | Void, 0.7, 0.5 |
| Stall of 3 s; 1,200 clients, toll, four times the writes | 6 or more, 5.4, 4.8 | 5.3, 5.2, 6 or more |
| Of 10 s, 7 s after that one | 3.3, 2.9, 3.2 | **5.9, 4.1, 4.8** |
| The clients' own network is cut for 8 s | 0.1, 0.1, 0.1 | **1.3, 0.9, 1.0** |
| For 20 s | 0.2, 0.1, 0.1 | **0.8, 0.7, 0.7** |
| For 70 s | 0.1 | 1.3 |
| All three nodes' machines are gone for 15 s | 0.8, 0.6, 1.2 | 0.7, 2.5, 0.9 |
| All three are killed for 3 s | 0.6, 0.5, 0.5, 0.7 | 1.8, 1.0, 0.7, 0.6 |
| The only node is killed for 12 s | 0.3, 0.7, 0.8, 0.9 | 1.3, 0.9, 1.2, 1.5 |
| Its machine is gone for 12 s | 0.8, 0.8, 0.8 | **1.8, 1.5, 1.6** |

In the void run the load itself fell 35 s behind, and nothing was on time after either stall. I did not find out whether the machine or the client was the cause.
A stall still costs each client 2.4 to 3.5 dials, as in 0.4.0. I first took the runs with 1,200 clients to show that any toll breaks calling back. But five of those six had late requests before the stall,
so they show a cluster near its capacity. Where no node can call back, new clients return later, which is the price of rare probes.

| Also, in one run unless listed | 0.4.0 | New |
|---|---|---|
| One of three nodes is paused, killed or cut off; also 14 such faults, 5 s apart | None late | None late |
| The same three faults, for one client of 9,000 requests a second | None late | None late |
| That client after stalls, kills and cuts of all nodes, s | 0 to 0.4 | 0 to 0.4 |
| Late at 2, 10 and 30% loss each way, % | 0, 0.6, 19 | 0, 0.9, 24 |
| Late at 10% loss with a single node, % | 3.3, 3.7, 3.6 | 4.9, 3.6, 4.8 |
| An idle agent's first read after all nodes were dead for 35 s, s | 0.7 | 1.7 |
| `kedge get` beside a paused node, six times, s | 0.09 to 0.31 | 0.07 to 0.34 |

Through stalls, cuts and loss, 0.4.0's clients did as well at new nodes as at their own. New clients at 0.4.0's nodes, which make no calls, were late for 1.5 s after a stall of 10 s.

## Not measured
Real machines; 0.4.0's nodes at the first table's loads; each app's share; the replicas' total packets by the fleet's size. A run of fail-over between regions was void, because the load lagged.
