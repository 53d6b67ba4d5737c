# Datagrams

## Problem
Harborline's 40,000 clients ask three times a second each, so nothing is batched, and every benchmark row had kept many requests in
flight on few connections. `kedge-lab bench --only fleet` was added first: 6,000 clients, 20,000 requests a second in Harborline's mix, 3 nodes
and 3 replicas on one machine. On 0.2.0's design a request cost the servers **159 µs**, where the `derive` row's costs about 1.
An idle client held 2 files and 28 KB, in one region.

| Where 0.2.0's time went | Share |
|---|---|
| Client threads: TLS over TCP, pings, wake-ups | 52% |
| The nodes' and replicas' protocol threads: a round for nearly every read and lease, and a block for every write | 41% |
| Syncs | 7% |

Across all of those, 35% was the kernel waking threads and putting them to sleep. I had taken the transport for the whole problem. It was half.

## Where the keys come from
| Design | Why not |
|---|---|
| HPKE or Noise to a key in the roster, with no session | An ML-KEM-768 ciphertext leaves 112 of 1,200 bytes, so a first request needs several datagrams for it and the certificate chain. The roster would grow by 1,184 bytes a node, in a new format. The node still checks the chain and a signature, and needs state against replay. It also means a second way to turn a certificate into a caller. Not built. |
| One node introduces the client to the others | That node would know the others' session keys, and may be the one that is revoked. Not built. |
| A sealed ticket in each datagram, as in NTS | Replay needs a window for each client anyway, and a ticket key would lengthen the window of forward secrecy. Not built. |
| QUIC | Keeps a connection's state, timers and acks for each client. Not built. |
| [Resumed TLS](resumed-tls.md), with spares closed | Built. It saved one file, and no CPU. |
| **A session exported from the TLS handshake** | Kept |

The last needs no new handshake, no change to the roster or the frames, and no negotiation: a node exports a session from every library connection,
and a client tries it with one full datagram. So an old node and a firewall are the same case. The keys are as strong as the handshake's, and belong to the process that signed it.

Its price is that each link still costs one handshake, so **a cold start is no cheaper than before**, except in files. A fail-over needs none only because
the spares' sessions were made ahead.

## What else had to change
- **A third of Harborline's values don't fit a datagram.** Their median is 1,000 bytes. So a message may have 16 pieces, and writes go in datagrams too.
  Otherwise a client's first such read or write would have brought its connection back.
- **Pings.** Without them a dead spare is found only when it is needed. The lease is renewed every 2 s anyway, so it goes to each quiet link in turn.
- **Loss.** A timer of the transport's own would resend what is only slow, outside the retry budget, and feed an overload. So hedges cover loss, and the call
  repeats a datagram, out of the budget, only when it has no node left. A repeated write is in doubt, since a refusal may be the copy's.
- **UDP cut off in mid-run** looks like a stall of every node. At first a client reopened a stream after 40 ms of silence, and on a busy machine handshakes
  went on throughout the run. 150 ms left a derive time for a handshake nearby, but [fed an overload](datagrams-past-capacity.md). It waits 1 s, and calls the dial off if a datagram comes first.

## Batches
The servers' CPU for one request of the fleet's row, on an otherwise idle machine of 32 cores:

| Build | µs | p50, p99 |
|---|---|---|
| 0.2.0's design | 159 (153 to 170, 3 runs) | 1.3, 3.1 ms |
| Datagrams; a beat of 8 ms for what needs the registry; a glance each millisecond in place of wake-ups | 101 (97 to 102, 3 runs) | 1.9, 11.3 ms |
| And one reading thread, until it falls behind | 91 (1 run) | 2.1, 11.4 ms |
| And one beat on all nodes, with other work landed meanwhile (7b680bb) | 83 (1 run) | 2.0, 11.5 ms |

Datagrams alone, with no batches, took 126 µs against 150, but on a busy machine, and while spares were still being dialled.
In the last two runs an idle client cost no file, 707 and 2,124 bytes for its two sessions, and 75 and 58 µs a second for its leases. Resident memory is a coarse measure of so little.

Half a Harborline, which is 20,000 clients and 66,500 requests a second, ran on 6 nodes and 5 replicas on the same machine. It had 50,000 secrets, three regions with no delay between them,
and no fault. One run each; the cores are from 10 s in its middle.

| | On time | Nodes' cores | Registry's | Confirms | Derives' p50, p99 | Reads' |
|---|---|---|---|---|---|---|
| 0.2.0 | All | 8.3 | 2.8 | 290,000 | 0.5, 12.0 ms | 2.0, 15.3 ms |
| 7b680bb | All | 3.9 | 1.5 | 52,000 | 1.3, 4.8 ms | 8.7, 15.0 ms |

**That is 48% of the CPU, and the target was a third.** The price is the median: about 1 ms on a derive and 7 on a read.

A whole Harborline gave no figure on one machine. At 7b680bb on 6 nodes, 4% were on time, and the lab put 99.6% of the late ones down to its own lag. The servers used 4.6 cores, and the machine
spent 12 in the kernel. I did not find out on what, so a cost in the library's use of 120,000 UDP sockets is not ruled out. 0.2.0, on 12 nodes, had 53% of derives on time with 15 cores.

A socket that is registered with epoll wakes its thread even while the task sleeps, so a glancing reader takes its socket out. The beat and
the glance use timers, so a node whose host freezes its clock may stop answering datagrams. Clients then go elsewhere, or to TLS.
`recvmmsg` is used. `sendmmsg` was not tried: entering the kernel was under 1% of the profile, and on one machine most of a send is waking the client.

## Wrong guesses
- The first figure for an idle client was 4,418 bytes, and the next 7. Both measured what the allocator had kept from the handshakes. The row now takes what a second
  half of the clients adds to the first, at a slow rate of arrival.
- A whole Harborline on one machine first hung before it began. Its 120,000 sessions need more UDP ports than one address has. That is the likely cause: with a source address for each node, by routes in a network namespace, it started.
