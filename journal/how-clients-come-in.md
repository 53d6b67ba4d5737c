# How clients come in

## Problem
A new client cost the servers milliseconds, a login took three or more trips to another region, and a crowd of callers could keep settled clients late, end terms and stop nodes.
The aims were half the CPU for a new, a logging-in and an idle client, and no term or node lost to load. **Only the first answer's time and the nodes' staying up were clearly won.**
Every machine was busy or on a crowded host, so single runs rank nothing finely. Commas separate runs.

## From a token to the first key
The login shuffled its seeds, so half went abroad. The client then dialled again, and asked for a lease.

| Option | Verdict |
|---|---|
| Name each seed's region in the profile | Older clients refuse unknown keys, and old profiles gain nothing. Not built |
| Ask the beacon for a near node | The replicas' work would grow with the arrivals. Not built |
| **Race the seeds' SYNs, and shake hands with the first** | Kept. The head start was 3 ms. On real machines 0.45 million handshakes then failed for 570,000 clients. I took those for near losers, without a trace, and made it 8 |
| A new ALPN for a login that stays | 0.4.0's nodes take only a list of exactly one. Not built |
| **A message behind the plea, and a signature over the TLS exporter afterwards** | Kept. The lease shares the plea's round |

With Harborline's round trips on one machine, the median first answer took 82, 81 and 98 ms in the three regions. Real machines had given 219 to 338 before, and 141 over all regions afterwards.
A login takes 2.34 handshakes, not 3.35. On those machines 5,000 logins a second cost a replica half a core.

A client whose region is cut off still makes five or six round trips abroad, about 400 ms by arithmetic. Sending the lease with the ruling would save one, and the petition key in the profile another. Neither is built.

## The cost of a newcomer
`kedge-lab bench --arrivals 500`. The roofline is 2.3 handshakes of two P-256 verifications, a signature, X25519 and ML-KEM: an estimated 0.3 ms with warm caches.
In a profile of logins, the nodes' client threads had 55% of all samples, the fleet's own requests included. Those operations were a fifth of that, the kernel over a third, and allocation and copying a seventh.
So the cost is wake-ups and cold memory, some nine events for each connection.

| ms of the servers (of those, the replicas) | With a certificate | With a login | Median first answers |
|---|---|---|---|
| 0.4.0 | 2.77 (0.83) | 4.20 (1.14) | 2, 9 |
| Now, in turn with it | 3.24 (0.50) | 4.07 (1.05) | 17, 31 |
| On another machine: the kept connection alone | 2.79 (0.34), 3.16 (0.46), 2.94 (0.37) | 3.82 (1.12), 4.12 (1.21), 3.70 (1.04) | 3, 8 |
| And newcomers at a beat, with other changes of those days | 2.64 (0.40), 2.20 (0.27), 2.88 (0.48) | 3.26 (0.84), 3.16 (0.83), 3.10 (0.81) | 16, 25 |

**So the cost was not halved, and no gain on 0.4.0 is shown.** Two more pairs against 0.4.0 were void, since the host took the cores away; the new build gave 3.10 and 2.30, and 3.42 and 2.89, in them.
The figure is a difference from the fleet at rest, which has itself fallen from 1.36 cores to 0.89. With the arrivals it took 2.74 cores and takes 2.51.

I expected the beats to remove the replicas' part. They bound the rounds, but at this rate they save a sixth of a login and a tenth of the other at most, for 15 ms more wait. My guess is that reads on young TLS connections, which wait for no beat, make the rest.

Not built: ranking the seed first, which saves a third of a handshake on three nodes, but piles a fleet with one fixed seed onto it; and a session made by way of another node, which a revoked one could read.

## An idle client
Its renewal is one datagram each way in 1.9 s, so at a bare server's 13 to 22 µs the bound is 7 to 12 µs a second. Renewing every 4 s would shorten the outage that a lease outlasts.
Each renewal woke the node, to wait there for its beat. Idle clients now send them 8 ms before the beat: 22 µs fell to 15, in one pair side by side. Against 0.4.0's 42, 45 and 61, on a crowded host, it was 28, 25 and 19.
The gain needs clocks that agree within a few milliseconds.

## A crowd of callers
Under [a toll](a-toll-for-each-packet.md), packets take the core and show in no queue of the node's. They do show as the client threads' wait for a core, so the kernel's filter now goes by that.

| `toll/plain-3x.toml`; each row adds to the last | Terms ended | Nodes stopped | The servers lost packets for |
|---|---|---|---|
| [Before](the-servers-links-come-first.md#what-is-left) | 3 to 5 | 1 to 3 | |
| The filter goes by that wait | 4 | 1 | 14 s. The starved acceptor ticked twice a second, and took 8 s to shut |
| The acceptor has a thread of its own | 4 | 1 | 18 s |
| The registry is told at once, and derives get 429 | 4 | 0 | 18 s |
| Their connections are closed too | 1, 1, 1, 0, 1, 2, 1 | 0 in all | About 6 s |

A 429 by the wait in an app's line did nothing that I could see: a starved thread's requests wait in the kernel. Closing has a price. Derives answered at all fell from about 1,200 a second to under 200; hardly any were on time either way.

**The bound:** with everyone shut out, these clients send 22,500 SYNs a second, since each waiting request dials anew. At about 30 µs each that is two thirds of the core. And the first seconds are lost:
the client threads have 3% of the core with which to close 3,000 connections, and a term ends after 6 s without an anchor. Untried: having the acceptor close them, and a recipe whose dials outlast their requests.

Two bugs turned up. HTTP/2's derives always said `Retry-After: 1`, and the lab's recipe did not read that header. The first run of the last row had the old recipe.

In `toll/arrivals-5x.toml`, TCP repeated each of a new client's five dials every second. Now only the first repeats, and SYNs fell from 12,500 a second to 6,800.
427, 519 and 473 new clients a second got in, where 200 is the capacity. In the first 2 s every derive of a client that had been answered was on time. After that the workload has few such clients, since it
replaces each in 1.5 s, and the lab counts one whose first request failed as settled. So counted, 76, 79 and 76% were on time, and 32 to 36% of all derives.
95% were on time again 4, 5 and 3 s after the rush, against an aim of 2: about 1,000 clients must still come in, at 450 a second.

0.4.0's clients at three times the capacity kept 3 to 7% of it, as before. Their terms were not counted again, and `overload/handshakes.toml` was not run.
