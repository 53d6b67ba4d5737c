# Too many clients

## Problem
[Dropping stale derives](datagrams-past-capacity.md) keeps a node useful only while requests gather. Harborline's clients ask three times a second, so each datagram holds one. Past its capacity
a node then reads them all, renews every lease, and has no time left for a derive that is still fresh.

To see it on real processes I ran half a Harborline, 66,500 requests a second from 20,000 clients, on six nodes with the regions' delays. Once all had settled, I moved the nodes from
twelve cores onto two, and later onto one. Requests on time each second, one run each on a busy machine:

| | Two cores | One core | The first second after each |
|---|---|---|---|
| Before | 7,000 | 800 to 3,900 | 99% and 68% |
| A sieve that aims at 60 ms | 40,000 to 51,000 | 18,000 to 27,000 | 98% and 82% |
| At 40 ms | 46,000 to 50,000 | 15,000 to 21,000 | 98% and 60% |

From the next second on, all were on time, or 97% in one run whose load was late itself. Two cores gave 41,000 in the first second at 40 ms and 20,000 at 60, so 40 was kept.
In the simulator, two and five times the clients leave 87% and 83% of what the nodes could answer with no idle moment.

## Options
The first three were worked out on paper only, for five times the clients.

| Design | Why not |
|---|---|
| Tell the excess to wait | The notices alone take the whole node, unless each client asks only every 10 s. Then the node must call them back, and remember whom. |
| Have every client send less often, in batches | Fair, and good at twice the capacity. At five times the leases and reads still fill the node, and the pause is 4 s, which recovery would take too. |
| A short kernel buffer, which drops at random | Free, but every client then needs a lease, which is half of the node's time |
| **Hear a steady subset, and have the kernel drop the rest** | Kept |

A session's id is in the clear, so six instructions of classic BPF can rank it. That costs the thread nothing, needs no change to the protocol, and works whatever clients do. Nobody has to be called back:
an ignored client keeps asking, and is heard when the share widens. The reader applies the same test, so that a cut also clears the backlog. Without that, the share swung between 15% and all in a model.

Three other things were needed. A client no longer closes silent sessions while all are silent or some node is busy, or recovery would be a cold start. It prefers a link that has answered, since
the first version gave leases to clients whose derives still went to a node that ignored them. And handshakes pay fourfold for their time while datagrams queue.

The price is that the ignored get nothing, whatever their app, and that no count of requests includes them.

## One app
With one app the queue forms in its line, and the reader is never behind. Sieving everyone for that would let a greedy app shut others out.

| The same runs, with one app | Two cores | One core |
|---|---|---|
| Only the kernel's sieve | 1,000 to 7,800 | 65 to 2,800 |
| A sieve for each app, steered by its oldest task (928fbab) | 10,000 to 55,000 | 1,100 to 8,700 |
| No state: from 40 ms, the share halves with each 13 ms that a new task would wait | 24,000 to 40,000 | 3,900 to 9,200 |
| The same from 80 ms, with each 10 | 21,000 to 33,000 | 800 to 8,900 |

The second learns of its effect one queue later, and swings. The third stops requests from gathering: 4,000 clients at twice the requests were 62% on time, against 73 to 81% with no sieve, and 76% with the fourth. So the fourth was kept. **It is still a miss on one core,** where the reader may spend half the thread on what it then drops.
Untried: handing the cut to the kernel while one app is alone.

## Handshakes
6,000 clients on two cores of nodes, of which 6,000 a second started afresh. About 1,200 a second was the most that nearly all got in. The first runs fell to nothing, and I blamed the kernel's queue of connections,
which is first come, first served. So I cut it to 300 ms of the node's pace (9e2d0b3), and then the node's own line of arrivals. Neither helped.

The collapse was the load's. Each new client that waits asks the beacon, and checks five signatures a round. The load's threads were over a second behind with that, and reported no lag, because the schedule
ran ahead of the clients' tasks. It now queues behind them. With 24 load processes for 9:

| | First requests on time, each second | Their median |
|---|---|---|
| As it was | 1,480 to 1,750 | 99 ms |
| With the short queue | 1,350 to 1,690 | 100 ms |

So five times the handshakes keeps its goodput, and the short queue went again. All were on time 3 to 4 s after the end, which is how long the clients that were still outside needed to shake hands.
One change stayed: at the door, newer spares had been passing a new client's only dial.

## On six machines of four cores
A whole Harborline was 99.68% on time with the sieve. The late ones were of two kinds:

- From 4 to 8 s, when every client makes its two dials abroad. The machines were full, and about half of their time was the network's, which a node does not see as its queue. A client now puts those dials off while its own last answer was 10 ms slow.
- After a node was lost, at the other in its region, while the next region idled. A client went 80 ms abroad only for a queue of 160 ms, which the sieve never allows. Each now has its own threshold, from 20 to 53 ms, and the sieve starts at 80.

## What is left
Ten Harborlines on 60 machines of three cores were 12% on time, at about 1.3 times their capacity. There the network's own work comes before the node's, and packets are lost before any sieve. Only clients
that send less could help, and they send more: by my count 7 datagrams a second once their lease has lapsed, against 3.5, besides dials and the beacon. A derive that is lost on the way to a node with no queue is also repeated outside the budget.

A review found that kept sessions could shut a client out. In the simulator, with five of six nodes silent for good, 5% of clients had not found the last after 70 s, on streams too: they met the same dead nodes again
as their shunning ended. A client that hears nobody now passes over a node whose dial timed out, doubts UDP only in a link's first 3 s of silence, and closes a session after 75 s. All then found it, but the last only after 28 s on streams and 49 s in datagrams.
