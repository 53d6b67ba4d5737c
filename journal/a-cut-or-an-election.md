# Clients without the library, when a region is cut off

## Problem
A plain request waits for a confirm. At a node that was cut off it waited 3 s, so its client waited out a time-out of its own,
paid for a handshake abroad, and did both again each time that it tried home. `/readyz` stayed green for about a second. But a
node must not refuse whenever a confirm is late: during an election no other node would do better, and many callers ask only once.

## Telling the two apart
In an election most replicas still answer pings. In a cut they don't.

| Option | Verdict |
|---|---|
| Refuse once a confirm is 250 ms late | It fails every caller in every election |
| A header by which a client asks not to wait | Clients that exist today, and TCP balancers, would gain nothing |
| Ping all replicas once a round is late | By arithmetic, 100 ms of patience and then the farthest round trip: 300 ms or more. Not built |
| **Ping every 40 ms, and notice when the pongs stop** | A stream stops as soon as the link does, whatever its round trip |

The pings run only while plain clients or probes ask for the verdict, so a fleet of library clients pays nothing. A pong may be
50 ms late where rounds are long, and 200 ms where asking elsewhere is quick anyway. A node that was itself stalled waits for new
evidence. Only callers without a lease are refused: they wait on a ticket of their own in each round. The library hedges by itself,
and a refused renewal would only start its back-off.

With a refusal that takes a millisecond, the recipe needs almost no state: always ask home first, and keep a connection open
abroad. I did not build hedging into it. From Europe, the usual 80 ms and then 145 ms abroad leave a hedge 25 ms in which to fire.

## Every healed cut deposed the leader
The first runs had more late requests after each cut than during it, in all three regions, and release 0.2.0 did the same. I guessed
at the promotion of the demoted replica, and then at the leader's placement. It was the clock. The pings that had queued during the cut
arrived in one batch, under one reading, and a replica takes pings without a new reading for a frozen clock. It borrowed seconds from
them, and the leader, having heard no quorum for that long, stood down. Now a batch counts one ping from each slot. The library's
derives need no confirm, which is why its figures never showed this.

## Figures
`testing/workloads/flash-sale.toml`, with `--load-processes 4 --server-threads 2`, on a quiet 32-core virtual machine. One run each.
Europe is cut off four times in 60 s, twice while the load is tripled.

| On time | 0.2.0 | With the verdict and the clock's fix |
|---|---|---|
| The library | 100% | 100% |
| The lab's old plain client | 88.33% | 97.37% |
| The recipe (0.2.0 names no standby) | 93.09% | 99.65% |
| The old client behind `deploy/haproxy.cfg` | 94.86% | 99.12% |
| Leaders of the registry | 7 | 1 |

The target was 99.7%, and both miss it. Five runs on a machine that was busy with other work gave plain clients 0.2 to 99.3%; in four of them the load's own lag decided.

## What is left
- A request that is in a round when the cut begins has lost 80 ms or more before anything can know. By arithmetic that makes 0.17% of this workload late.
- Behind a balancer that passes TLS through, the first request after a cut pays for TCP, TLS and a confirm abroad: 305 ms from Europe.
  One that ends TLS could keep connections open, but would need each app's certificate, and the agent does that better.
- In the second after the longest cut healed, 162 requests were late. I did not find out why. My guess is that the region's replica says
  that it is ready while it still has entries to apply.
- In this lab clients reach both sides of a cut. Where they don't, they get the 503 and have nowhere to go.
