# Datagrams past a node's capacity

## Problem
A stream [batches by itself](ending-the-feedback.md#what-a-stream-gives-for-nothing) as its node's queue grows. Datagrams don't: each is paid for, so past capacity the queue
grows until memory ends it, and every answer is late. I saw this in reading, and then gave the simulated fleet sessions. With datagrams as first landed, nothing at all was on time
from the second second of an overload, and for a second after it.

## Options
Requests on time in the fifth second of an overload. The nodes were slowed so that they could answer about 8,800 lone datagrams a second, leases included.

| | 18,000 a second | 44,400 |
|---|---|---|
| Neither | 0 | |
| Clients gather requests while the node has their last datagram | 2,400 | |
| Nodes drop derives that have waited 100 ms | 6,700 | 7,300 |
| Both | 10,800 | 20,500 |
| Both, dropping at 60 ms | 10,700 | 21,000 |
| Both, dropping at 150 ms | 9,600 | 16,400 |

Both are kept, at 100 ms: a shorter wait gained little, and would drop more in a brief queue. Gathering alone fails because a request then waits twice, in the client and in the node.

**Newest first lost again.** I expected it to beat dropping, since nothing would have to be asked twice. With nodes a little slower than above, it gave 1,100 of 12,000 in datagrams, and it
halved what streams gave (3,900 against 7,400). It undoes their batches, and those who are left waiting probably hedge.

**Silence is a poor sign of blocked UDP.** A client that heard nothing for 150 ms dialled. So did the whole fleet as an overload began, and turning them away took a third
of the nodes' time. At 1 s, the first second had 7,500 on time in place of 3,900. The price is that when UDP really is cut off, each client is late once, for a second.

**A stall fills the kernel's buffer,** which then drops the renewals. After a stall of 10 s, 62% were on time in the first second. A client without a lease now repeats its renewal every 250 ms,
while its node is silent and once more when it wakes: 97.8%. My first rule, to do so at any node that did not refuse, fed an overload with 2,700 renewals a second from 1,500 clients. A wrong turn: adding the stated queue to that wait made it 43%, since a node's first word after a stall is that its queue is long.

**A refused dial cost the session.** A resting client that needed a stream, for a watch or a large write, dialled as if it could do without. A busy node turned it away, and the client then closed
the link. Such a dial now says that it is the only way.

## What the simulator hid
It has one app, so the queue formed in that app's line, and only there did I drop. On real processes with 20 apps the reader has no more than its share, and the queue forms in the
kernel. Nothing was dropped, and the cluster stayed under 3% on time after the load had fallen back. Now the reader drops too.

Three nodes on a quarter of one core, with 1,500 clients, a tenth of whose requests were reads. The machine's load was over 100, so these show only the kind of behaviour:

| Percent on time | Datagrams as first landed | With both drops, two runs |
|---|---|---|
| At 5,000 a second | 100 | 59, 85 |
| At 10,000 (14,000 for the first) | 2 | 16, 16 |
| At 25,000 (35,000) | 1 | 10, 4 |
| 6 s after the last, at half the capacity | 5 | 100, 66 |

So goodput there is a third to a half of the peak, not 90%, and recovery takes 4 s or more. In one run it did not come between the two overloads. Reads, leases and pings were never
dropped, and by my estimate fill so small a node by themselves. I did not drop reads: a cold start sends 30 at once, and the budget could repeat only eight.

## Renewals fed themselves
Six nodes on one core, with 4,000 clients at 70% of their capacity, were stalled for 2 s. Their kernels then held seconds of datagrams. Each renewal was hedged and repeated before its
answer came, and was due again when it did: 8,700 a second, where 2,000 are needed, and 14% on time at best for 8 s. Nodes now drop renewals and pings that have waited 500 ms.
The three seconds after the stall were then 18, 84 and 100% on time. One later second, the ninth, was 90%, and I don't know why; the machine's load was over 70. A second run, at a third of
that rate on a quieter machine, was late for 4 s: 10, 10, 11 and 83%. Its nodes took over three times the requests made, and turned 4,000 dials away. So 2 s is not met.

In the first, twice the capacity of 17,000 a second gave 192% of its goodput, since requests gather. 8,000 clients that started in one second were all on time after 15 s. A step from 2,000
to 12,000 a second, while clients were still making their spares, cost 2 s at about 36%. Every run had such a dip, on streams too, and I have not traced it.

## Too many clients is still missed
With so many clients that each datagram holds one request, there is nothing to gather. At about the capacity, 65% were on time; at twice it, from 0 to 24% in each second; at five times, none. Reading
datagrams and renewing leases take the whole thread by then. The fleet is on time again within 2 s of the end. Untried: renewing less often while the node is busy, and clients that take turns at keeping quiet.
