# One confirm round for all client threads

Follows [the cost of a plain derive](the-cost-of-a-plain-derive.md). Figures are from `kedge-lab compare` on a 32-core
virtual machine that ran nothing else: runs of 2 s, the variants alternating. Its host is shared, and the bare server alone
swung between 43 and 57 thousand per CPU-second, so only figures in one table compare.

## Problem
With 256 connections a plain derive reached 55 to 60% of the bare server. Reading each thread's CPU time showed 26 to 30 µs on
the client threads (bare: 19 to 23), and 8 to 10 µs on the protocol threads and replicas.

The guess was that rounds were small, and pacing would fill them. It was wrong: a thread's round already held 34 of its 43
connections. But each thread ran rounds of its own, and one costs about 300 µs of CPU, in five or six wake-ups of cold threads.

## Options
One scratch build, with a switch for each; it was not kept. HTTP/1.1, 256 connections, three runs.

| | Thousands per CPU-second | Thousands a second | p99, ms |
|---|---|---|---|
| Before | 25.0, 28.8, 25.5 | 137, 157, 140 | 3.3, 2.8, 3.5 |
| Wait until 80% of the last round's requests are back | 29.3, 26.8, 30.3 | 155, 141, 160 | 3.0, 3.4, 2.9 |
| Turns of 0.2 ms, so that half of a thread's requests are always in a round | 23.4, 25.5, 25.6 | 140, 155, 156 | 3.5, 2.8, 2.7 |
| Block the thread while its round is out, so that stragglers don't wake it | 22.7, 28.1, 28.7 | 121, 150, 157 | 4.3, 3.2, 2.8 |
| Threads send their rounds together | 25.7, 34.5, 30.3 | 119, 162, 139 | 4.3, 2.9, 3.8 |
| Together, and wait for the 80% | 28.1, 35.6, 33.2 | 125, 157, 139 | 4.5, 3.1, 3.8 |
| Together, and go on reading while requests keep arriving | 27.6, 35.4, 34.0 | 126, 161, 154 | 4.2, 3.1, 3.4 |
| That, and block | 28.4, 34.1, 31.8 | 113, 134, 128 | 4.8, 4.0, 4.0 |
| The bare server | 42.7, 52.5, 44.9 | 256, 315, 270 | 2.2, 1.9, 2.2 |

Sending together saves CPU but raised the p99. A thread closed its round and then waited for the other, so what arrived
meanwhile missed a whole cycle. In the design that was kept, the last thread to be ready takes every thread's open requests.
Reading on was preferred to the 80%, which waits for clients that may not come back. A thread with under 8 requests waits for
no other, and none waits beyond 2 ms from its first request.

A second change wakes a request once, when both its round and its app's turn have come.

| Per CPU-second, thousands | Before | Both changes | Bare |
|---|---|---|---|
| 256 connections | 29.7, 32.8, 32.1 | 38.5, 42.9, 41.5 | 54.8, 50.8, 57.3 |
| Their rate | 162, 182, 175 | 180, 199, 195 | 329, 305, 344 |
| Their p99, ms | 2.7, 2.4, 2.5 | 2.3, 2.1, 2.1 | 2.1, 2.3, 2.1 |
| 2,048 connections | 39.2, 41.3, 45.3 | 40.4, 50.2, 44.6 | 48.5, 57.8, 64.5 |
| 16,384 connections | 29.3, 32.7, 32.5 | 33.1, 34.6, 33.2 | 43.1, 43.8, 44.1 |
| HTTP/2, with the second poll below, which it doesn't use | 79, 117, 84 | 90, 131, 110 | 159, 180, 194 |
| HTTP/2's rate | 526, 498, 526 | 450, 397, 541 | 921, 1,051, 1,126 |

In a later series, with the bare server at 44.9, 43.3 and 42.6, Kedge had 38.8, 36.5 and 36.2. With 2,048 connections it had 32.9,
31.1 and 32.9, against 41.0, 40.2 and 37.8. The share of bare is higher when the host is slow.

A review found a hang in the first version. On a frozen clock every round looks quick, so threads would have waited for ever
for one that had gone quiet. A round that took no time now makes nobody wait.

## Past saturation
The loss at 16,384 connections had been put down to cold caches. A profile showed that reading cost 8.0 µs there, against
2.0 at 2,048 and 2.7 for the bare server, and that 62% of it was spent sending acks. When answers are late, Linux stops holding an
ack back for the answer, and sends it during the read. The socket now asks for delayed acks again after a late answer, and
reading took 1.6 µs in the next profile. An ack that waits 40 ms is still sent, by a timer, so some of that work has only left
the client thread, and the servers' CPU time may no longer count it.

A review saw who pays. Across regions every plain answer is late, and a client with Nagle's algorithm that writes head and body
apart waits for that ack. Two bare sockets with a 65 ms answer showed it: 65 ms a request without the delay, and 108 with it. So
a connection that pauses inside a request gets no more delayed acks, and such a client pays the 40 ms once.

Three small changes were measured with it: `send` for `writev`, a wait for orders that takes no lock, and asking all replicas
every 50 ms in place of 5. They are kept since they only leave work out, but their gain is within the noise.

| Thousands | Before | After | Bare |
|---|---|---|---|
| 256 connections, per CPU-second | 39.9, 42.3, 39.5 | 42.3, 42.4, 40.7 | 58.0, 58.3, 62.0 |
| 2,048, per CPU-second | 42.6, 47.7, 41.5 | 41.0, 49.8, 42.5 | 61.5, 53.5, 56.0 |
| 2,048, a second | 268, 298, 260 | 257, 309, 266 | 369, 321, 336 |
| 16,384, a second | 218, 199, 206 | 257, 244, 240 | 276, 275, 264 |
| Its slowest client, over the mean | 0.90, 0.90, 0.96 | 0.86, 0.84, 0.89 | 0.89, 0.83, 0.93 |

On 8 cores of a busy machine, with one node, 5,461 connections showed no gain: 77, 76 and 69 thousand a second before, and
66, 76 and 61 after, while 683 connections swung between 63 and 93.

## The floor
Sixteen times Vault allows 14 µs for a request. Profiles of one server with 85 connections, in µs:

| | Kernel | TLS | HKDF | All else | Sum |
|---|---|---|---|---|---|
| Bare | 11.4 | 1.0 | 0.2 | 3.6 | 16.2 |
| Kedge's client threads, in a slower minute | 15.7 | 2.4 | 0.2 | 7.8 | 26.1 |

With three servers on a faster day, bare took 11.1 µs, of which the kernel had 7.5 and TLS 0.8. So kernel, TLS and HKDF are about
77% of the bare server, which took 21 µs beside the Vault of that target: 16 µs, with no HTTP and no confirm. Sending is most
of it, since on loopback the sender also runs the receiver's TCP and wakes it. Only many requests in one system call get under that.

What is left of the gap to bare is mostly the round: a fifth of Kedge's CPU time at 256 connections, though each round now
holds nearly every connection. Not tried: letting client threads talk to a replica themselves, or asking a quorum directly.
Either would save one or two of its wake-ups, and put the checks of a confirm in a second place. HTTP/2 pays for waiting too:
before these changes, hyper and tokio took 4.2 µs a derive against bare's 2.8, and Kedge's own code 0.8.

## What lost
- "Try polling a plain connection again at once when it wakes itself". hyper wakes its own task for each body, and that
  visit comes late. With it: 38.9, 43.2, 41.8 at 256 connections; 37.0, 42.0, 45.9 at 2,048; 31.5, 38.8, 32.4 at 16,384. No gain.
- "Send a held round as soon as the backlog is gone". HTTP/2 went from 96, 103 and 94 thousand per CPU-second to 76, 67 and 111,
  and its rate from 478, 422 and 391 thousand to 456, 342 and 697. The host was much faster in the last run. The slowest
  client's share rose from 0.7 to over 0.9, but none starved before.
