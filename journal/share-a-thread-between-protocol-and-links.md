# Share a thread between a protocol and its links

## Problem

Every read is a confirm: node, replica, the other replicas, and back. Every write adds a forward, a relay, an fsync and
an anchor. Each leg is a small message that a link's task decrypts and a single-threaded state machine then handles. If
those two run on different threads, every leg pays two thread wake-ups, one in and one out.

## Options

1. **Apart.** Links on one runtime, the protocol on a thread of its own, a channel each way. Nothing that a link does can
   delay the protocol.
2. **Shared.** The protocol is one task on the single-threaded runtime that also runs its links.

`cargo run --release -p kedge-net --example round_trip -- shared|apart IN_FLIGHT` bounces 200,000 messages of 100 bytes
over one loopback TLS link. Three runs each, on a 32-core virtual machine that was busy with builds (load about 15):

| | In flight | Round trip, µs | CPU for a round trip, both ends, µs |
|---|---|---|---|
| Shared | 1 | 81, 77, 62 | 70, 67, 54 |
| Apart | 1 | 132, 121, 175 | 121, 108, 140 |
| Shared | 64 | 86, 126, 165 | 1.6, 1.9, 2.6 |
| Apart | 64 | 319, 322, 300 | 5.2, 5.2, 6.5 |

With one message in flight, four fifths of the CPU time was in the kernel in both designs. The cost is wake-ups and
system calls, not TLS. Sharing also batches by itself: the loop drains all that the links have read before any writer
runs, so 64 messages go out in one write.

## Choice

Shared, at about half the CPU and half the wait. What option 1 would have isolated is moved off the thread instead:

- Callers' handshakes and the bulk lane run on a background runtime, so strangers and state copies can't hold up an ack.
- Urgent jobs, such as fsync, each get a thread at once. Other jobs queue in a separate small pool.
- Clients have their own threads, so a surge competes with the protocol in the kernel's scheduler, not in one task queue.
  That leaves two hops in a read or a write, and none in a leased derive.

The limit is that one core does all of a server's small-message TLS. A replica would meet it first.

## A wrong guess

The links were written on the belief that `rcgen::KeyPair::generate()` makes a P-256 key. In 0.14.12 it makes P-384, and
the first test on real sockets failed every handshake. Clients' keys came from the same call, and would have worked, only
slower. Both now name the curve.
