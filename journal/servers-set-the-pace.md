# Servers set the pace

## Problem
[Bounding each client](ending-the-feedback.md) and [ignoring the excess](too-many-clients.md) were both tested where a packet costs nothing. On virtual machines a packet costs
the node's cores before it can be dropped. With three nodes on one core, and 20 µs charged for each packet, three times the clients left nothing on time, and 15 s after the load had fallen it was still under 10%.
Ignored clients kept sending every request, and dialled 800 times a second. Plain backing off cures that, but makes the return from every stall seconds longer.

## Design
[The manual](../docs/internals/datagrams.md#past-a-nodes-capacity) has the rules: nodes ask for pauses and call back, and clients spend credit. They replace the retry budget with its trickle and its probe,
the dial budget with its refill and two pauses, the back-off of pings, the quick repeat of renewals after a stall, and gathering by the stated queue.

| Option | Outcome |
|---|---|
| Serve a steady subset, and tell the rest to wait | On paper only. Most instances get nothing for the whole overload, and the subset's edge costs two packets each time it moves |
| Every turn is a call from the node | On paper only. The feedback is quickest, but a turn costs three packets, not two |
| One balance for packets and dials | On paper only. A balance that pays for a start's five dials also pays for 28 packets from each client as an overload begins |
| **Pauses that end by themselves, and calls only to fill spare room** | Kept |

## What went wrong on the way
Goodput is the requests on time, as a part of the capacity. Figures are from the simulator, or from single runs on real processes where that is said.

| Finding | Change | Effect |
|---|---|---|
| Each client spent its whole credit on silent nodes in the first second | Only the top of the credit pays for a silent node | 11,100 to 7,600 datagrams in that second |
| A slow reader looked at its socket less often than the caller ticked, so ticks saw room that was not there. Each call gave 8 credits | The last look stands until the next, and a call gives 4 | With the row above, an outage's traffic fell from 0.79 to 0.10 of the usual |
| A client that one node had paused probed its other, silent nodes, and each answer reset its back-off | It waits for its turn, and such answers earn nothing | At 3 times, 2,900 to 1,100 datagrams a second |
| At 5 times, dials and pings were a third of the packets, and dropped datagrams told nobody to pause | A paced client neither dials nor pings, and a long pause is worth a packet of its own | Real: 40% to 90%. Changes to the servers landed in between |
| I shortened pauses whenever there was room, to save calls | Undone. A pause acts seconds later, so the fleet swung with a period of 10 s | 0.76 with it and slow calls, 0.98 without, at 3 times |
| I expected gentle growth of pauses to be steadier | Undone | 0.53 for growth up to 1.3 times real time, 0.98 for up to 4 |
| Turns at three nodes could all be 10 s away, and a call drew only stale requests | Some turn comes every 4 s, and a turn waits up to 1 s for a new request | At 5 times, 0.65 to 0.76, with a higher price for handshakes |
| A search met the same silent nodes again. Counting silent sessions as lost cured that, but made a stall cost three dials | A node whose dial times out is shunned for twice as long | Both tests pass |
| A late renewal dialled at once, even if every node was silent | While the lease holds, it waits as other requests do | 1,050 to 720 dials in a stall of 2 s |
| A paced client's hedge used up its turn at another node | It hedges only after the longest patience | At 5 times, 0.75 to 0.88. The results below are from before this row and the last |

The new tests of stalls and outages use half of the simulator's fleet. With all of it, at 55% of the capacity, the second second after a stall of 3 s was 90% on time: nodes must turn away one and a half dials for each client.

## Results
Real processes on a quiet machine of 32 cores, three runs, with the servers' changes of the same days. The capacity was taken as 1,500 clients or 200 new ones a second, as found on another machine.
That is too low: a later ramp on the development machine found about 2,300 clients, so this table overstates both the multiples and the goodput by about half.

| | Goodput | 95% on time again |
|---|---|---|
| 3 times the clients | 149, 151, 162% | 1 s |
| 5 times the clients | 104, 106, 145% | 1 to 2 s |
| 5 times the requests | 160, 164, 197% | 0 to 1 s |
| 5 times the new clients | 93, 121, 137% | 4 to 5 s |

Against a capacity of 2,300, one run each on the busy development machine, **the aims of 90% and 75% are missed**:

| | Goodput | 95% on time again | Dials a second |
|---|---|---|---|
| 3 times the clients | 59% | 2 s | 85 |
| 5 times the clients | 11% | 7 s | 2,960 |

At 5 times, 19,000 packets a second still came in the overload's second half, so the crowd had not yet been told. The load itself was up to 0.4 s late there.
4,500 clients of 0.4.0 kept 3,060 requests a second on time at the new nodes, and none at their own release's.

With 2,000 library clients and two of three regions down for 20 s, 99% were on time 3 s after the restart, for 2.4 to 2.5 handshakes each. Meanwhile a replica got 0.094 to 0.097 packets a second for each client.

Late derives in the lab, with 9 nodes and 300 clients, side by side:

| | 0.4.0 | Now |
|---|---|---|
| `stalls` | 12,104 to 12,402 | 12,050 to 12,175 |
| `nodes-restart` | 845 to 1,392 | 704 to 1,157 |
| `registry-outage` | 8,142 to 8,332 | 8,055 to 8,397 |
| `frozen-region` | 20, 25, 26 | 20, 29, 38 |

## Costs, and what is left
- **Where packets are free, five times the clients now keep 0.65 of the goodput, where ignoring kept 0.83.** That test is now an expected failure. I had counted on 1.6 requests on time for each turn. It is about 1.1,
  since the request that ends a pause is by definition the first in a while. A turn also carries stale requests, which cost a quarter more, and telling everyone takes the first 5 s. In return, 96% of requests
  are answered within their time-out. A node can't see what a dropped packet costs its machine, so it can't choose between the two.
- A sudden crowd of 7,500 takes about 9 s to be told, on real processes, and little is on time meanwhile. Each client dials twice, since silence may be blocked UDP or dead nodes.
- With a toll, at half the capacity, requests stay late for about 5 s after a stall of 3 s, as with 0.4.0. After one of 10 s it is 4.1 to 5.9 s, against 2.9 to 3.3 s (three runs each). The dials are the likely cause.
- Where no node can call back, as after a lone node's restart, clients return about 1 s later than 0.4.0's.
- After a cut in its own network, a client is back at its next probe: about a third of the cut's length, and 6 s at the most.
- Clients on TLS get no pauses, and logins keep a back-off of their own.
- One app alone fares worse, since its queue forms behind the reader: 58 and 70% with 4,500 clients in two real runs, with no read on time, and under 3% in the simulator, which lacks the sieve for an app.
- In the simulator 250,000 clients settled on 30 nodes, in 7 GB. A simulated second with their requests took about a minute, so their overload and outage were not reached.
