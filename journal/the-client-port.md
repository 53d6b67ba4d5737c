# The client port's threads, rounds and overload

All figures are from single 3 s closed-loop runs over loopback, against one node of a 3-node `kedge dev`, with mutual TLS,
metrics and the audit trail on. The 32-core machine was shared, with a load average of 30 to 130. Rates per second swung
threefold between runs, so rates per CPU-second of the node are compared, and differences under 10% mean nothing. "Bare" is
hyper, rustls and one HKDF on a work-stealing runtime, run just before.

## A runtime for each thread, or work stealing
| Per CPU-second, 4 threads | A runtime each | Work stealing |
|---|---|---|
| HTTP/1.1 derives, 256 connections | 37,000 (bare 56,000) | 31,000 (bare 50,000) |
| HTTP/1.1 derives, 10,000 connections | 25,000, p99 116 ms | 24,000, p99 155 ms |
| Framed derives, one in flight on each of 256 | 65,000 | 56,000 |
| Framed derives, 64 in flight on each of 64 | 1,390,000 | 1,150,000 |

The loser is "Try one work-stealing runtime for the client port". The margin is modest, as the bare server was slower in its
run too. What decided it: a thread of its own has one first-come run queue, which the turns below rely on. At 10,000
connections the bare server's p50 was 5 ms and its p99 470 ms; Kedge's were 101 and 116 ms.

## Why a plain derive stays under 80% of the bare server
It reaches 61 to 76% counting the node alone, and 55 to 70% counting the whole cluster. The profile is flat: no function of
Kedge's takes much over 1%. The difference is the confirm. The protocol thread takes 7% of the node, context switches about 10%,
and the other processes add 10 to 20%. Each request is also visited twice, before and after its round, with a colder cache.

- Giving a derive a small future of its own, in place of one of 1.8 KB for all routes: 68% of bare before, 66% after. No gain
  that these runs could show.
- Holding a round back for 1 ms after a shared one ("Space out confirm rounds that several requests share"): 33,000 against
  34,000 at 256 connections, and 16 connections got half the rate. Removed. A likely cause is that the threads' timers are not in
  step, so the node ran as many rounds as before. Spacing them in the node itself is untried.

Leased derives skip all this: 1.4 million per CPU-second with 64 in flight, since one read, one write and one check of the
caller serve many frames. Batches give 1.7 million keys over HTTP and 4.2 million over frames. Handshakes reach 92% of bare.

At four threads the node ran into its own bound of 2^21 keys between anchors: 10.4 million keys a second, and 503 for the
rest. That bound limits what a frozen clock buys, so it stays.

## Overload
The first design measured the run queue by a timer's lateness. A controller made heavy apps sleep for up to 100 ms, and then
refused a share of their requests. It was wrong twice. Sleepers come back all at once, so the queue stayed long. And refusing a
derive costs as much as answering it, so past saturation two thirds of the answers were refusals.

It was replaced by deficit round robin ("Share a busy thread between apps by deficit round robin"): each app may start 1 ms
of work in each pass over the run queue. It needs no timer and never idles. The turn comes after the confirm, where the work is.

| One thread; a storm, and another app's plain derives | No sharing | Controller | Round robin |
|---|---|---|---|
| 100,000 framed derives in flight: useful per CPU-second | 2,240,000 | 1,040,000 | 2,580,000 |
| The other app's p99 | 244 ms | 148 ms | 5 ms |
| 400 HTTP batches in flight: the other app's p99 | 290 ms | 1,251 ms | 2 ms |
| 4,000 HTTP/1.1 connections: the other app's p99 | 206 ms | 147 ms | 10 ms |

The columns ran at different times, and the controller's when the machine was busiest. An earlier run of round robin, in
which the thread got a third to a half of a core, gave p99s of 49, 31 and 75 ms. Open-loop load was not tried.

Memory and connections use a dynamic threshold, as switches do for their buffers: an app may hold eight times what is still
free. That needs no count of active apps, and always leaves room for a newcomer.

## An early answer over HTTP/2
A 413 sent before the body's end is followed by a reset of the stream. That is legal, but curl 7.88 sometimes dropped the answer.
The node now discards the body for up to 400 ms first.
