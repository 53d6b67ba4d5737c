# A lease for plain clients

Follows [late bodies and wake-ups](wake-ups-and-late-bodies.md) and [a cut or an election](a-cut-or-an-election.md).

## Problem
A plain derive cost a third more CPU than in a bare server, waited 65 to 80 ms across regions, and was late whenever a cut began. Four rounds of tuning had
moved none of that much. So I made a budget from a profile of every server process, in µs for one request. The machine was otherwise nearly idle for HTTP/1.1, and busy for the rest. New connections already have the change below.

| | HTTP/1.1 | Bare | HTTP/2 | Bare | New connection | Bare |
|---|---|---|---|---|---|---|
| Sending, and the rest of the kernel | 8.7 | 8.3 | 0.5 | 0.3 | 73 | 60 |
| Reading and polling | 1.9 | 1.5 | 0.3 | 0.2 | 16 | 13 |
| Client threads outside the kernel | 4.5 | 3.3 | 3.5 | 3.7 | 270 | 260 |
| Confirm rounds: nodes' protocol threads and replicas | 3.1 | | 1.2 | | 33 | |
| Sum | 18.1 | 13.2 | 5.6 | 4.2 | about 390 | 332 |

The round is the largest part that can be avoided, and it also causes much of the rest: each request is visited twice, the second time with a cold cache.
A round takes about 265 µs in five wake-ups, and its profile is flat.

## Options
| Option | |
|---|---|
| Client threads ask a replica themselves, or a quorum directly | Argued. It saves one or two of five wake-ups, and none of the wait |
| Let a confirm vouch for the next few milliseconds, or the next N requests | Unsafe. The host stops the node's clock, and delivers request N an hour later |
| Let the confirm that a handshake began vouch for the first request | Unsafe in the same way |
| Read the client's `Date` header | Programs already send it with writes, where a fixed one is harmless. Here it would silently switch a promise off |
| **A header of its own, `Kedge-Time`** | Built |

I had taken it as given that only the client can keep a lease. But what a lease needs is the client's *clock*. A confirm that begins after a request has arrived shows that the node
was not revoked when that request was stamped. A later request on the same connection with a stamp under 8 s later was so made within 8 s of that moment. The node
checks this, and a plain client has always trusted the node's code to refuse. A revoked *client* gains nothing that it could not have by naming an old epoch in the library's frames.

Renewal needs no task and no timer. A request whose stamp is 2 s past the lease joins a round and is answered at once, and a later one finds the result. Whole seconds let HTTP/2 send the header as one byte.

## Figures
Thousands per CPU-second of all servers, in three runs of 2 s on a quiet 32-core virtual machine. The bare server gets the same header.

| | Kedge | Bare | Of bare | Target |
|---|---|---|---|---|
| HTTP/1.1, stamped | 67, 58, 49 | 56, 52, 48 | 121, 112, 102% | 90% |
| HTTP/2, stamped | 181, 162, 134 | 190, 168, 144 | 95, 96, 93% | 85% |
| HTTP/1.1 | 43, 41, 37 | 59, 56, 47 | 72, 72, 79% | Missed |
| HTTP/2 | 131, 125, 114 | 188, 177, 152 | 70, 70, 75% | Missed |
| New connections | 1.96, 1.82, 1.68 | 2.33, 2.00, 1.99 | 84, 91, 84% | 80% |
| The agent | 59, 58, 56 | | | 110: missed |

**Without the header the targets are missed,** by the round. Three alternating profiles against 0.2.0 on a busy machine gave 27, 29 and 32 µs against 28, 23 and 28, with every part moving
together. So the 5% that 0.3.0 seemed to have lost is still not traced.

New connections were at 74%. The node now remembers the certificates' signatures that it has found good, so a client that dials again costs one check, not two. A first connection gains nothing.
A tenth of a handshake is SHA-384. Preferring a suite with SHA-256 would mean AES-128 or ChaCha, and I left the client's choice alone.

## The agent
Of its 12.4 µs, 3.7 are sending, 2.0 reading, 1.9 the rest of the kernel, 3.1 outside the kernel, and 1.6 at the node. Nearly a quarter of the whole is waking another thread's sleeping core. Twice the rate would leave 6.2, which is less than
the kernel takes with one request in flight on each socket. No design of the agent avoids that, and a batch does.

## While a region flaps
`flash-sale.toml`, one run each. `late.csv` now names the kind of client, which showed where the late ones were.

| On time | The recipe | Behind HAProxy | The old client |
|---|---|---|---|
| Before, on a busy machine | 99.64% | 99.06% | 97.59% |
| Pongs may be 15 ms late while they are steady, not 50 | 99.74% | 99.12% | 97.64% |
| And the recipe's clients stamp their derives, on a quiet machine | 99.99% | 99.15% | 97.61% |

Of the recipe's 179 late derives, about 110 were at a node that did not yet know of the cut, and the rest had found all three connections to their standby in use. With a lease, a derive outlasts a cut of up to 6 s at home.

**HAProxy misses 99.7%.** Nearly every late request there is the first on a new connection abroad, at 315 ms or, to the farther region, 495. The target allows 150 late, and the 50 clients in Europe need several connections each, after each of
three cuts. None of these was built:

| Option | |
|---|---|
| TCP Fast Open | It would bring 315 ms to 235. But a post-quantum hello does not fit in the first packet, so the round trip is still paid |
| Stay abroad for 30 s after a cut | It spares the later cuts of this workload, and makes every new connection late for those 30 s |
| Stamps, and no closing of sessions | A read still has to dial abroad, and derives meanwhile find no connection |

A balancer that passes TLS through can't keep a connection warm. The agent or the recipe can.

## The widest gap between interfaces
Reading 50,000 secrets took the command 148 ms and Python 358 to 421, in 50 round trips, which across regions is over 3 s. Python now asks for eight pages at once, as the library does.
On loopback, where its own parsing is the limit, that gave 255 ms through the agent and no gain directly, in one run each. I did not time it across regions.
