# The floor of plain clients in a cut

## The question
A plain client whose region is cut off must connect abroad. From Europe that is TCP, TLS and the request over 80 ms, and a check of 65: 305 ms, or 485 to the west. A derive has 250.
The check can't begin with the handshake, since it must follow the request. So **each connection that such a client opens abroad makes one derive late**, and those that queue behind it. How much more does Kedge add?

`testing/plain_floor.py` plays the lab's clients against servers that refuse from a cut's first moment and take no time. An HTTP/1.1 client with three requests a second needs about three connections at 145 ms a request.
The simple client also goes home every 5 s, and pays again. The aim was at most 1.2 times that floor.

## The figures
Late derives in the region that is cut off, on six cores of a busy machine. Commas separate runs.

| Workload and client | Floor | Measured | Ratio |
|---|---|---|---|
| `plain-cut.toml`, simple | 742 | 776 | 1.05 |
| The same, steady | 265 | 263 | 0.99 |
| The same, behind HAProxy | 291 | 278 | 0.96 |
| A longer run behind HAProxy, with the same cut | 324 | 293, 287 | 0.9 |
| `flash-sale.toml`, simple | 1,092 | 1,471, 1,312 | **1.35, 1.20** |
| The same, behind HAProxy | 334 | 482, 444 | **1.44, 1.33** |

A ratio under 1 is the model's error, which is at least a tenth: it sends half of a balancer's clients to each region.
In none of these runs did a cut make a request late in another region. The simulator holds that for each region, the leader's too, at a cut's start and its end. It needs [checks without the leader](checks-without-the-leader.md).

## What lies above it in the flash sale
**Behind a balancer, the floor is too low.** It keeps a client abroad for good, but between cuts the balancer makes new connections at home, and the next cut ends those. A model that sends the whole client home then gave 657. The truth is between the two.

**For simple clients it is probably the time to notice.** Four cuts hit 50 clients, two of them at ten requests a second each. A node needs [a ping's period and some slack](a-cut-or-an-election.md), 55 to 90 ms, and all that comes meanwhile queues for two handshakes.
By arithmetic that is about 100 of the 220 to 380. The rest was not traced.

| Option | |
|---|---|
| Ping every 10 ms | Not built. It would save 15 ms on average, for four times the pings of every node that has a plain client |
| Less slack | It is already twice the lateness that pongs have shown. A false verdict sends a whole region's clients abroad |
| A balancer that ends TLS and keeps connections abroad | Shared, it lets revoked clients in under its own certificate. On loopback it is the agent |

So nothing was removed, and the manual now begins with each client's share.

## Runs that say nothing
Two earlier flash sales, with one load process for each region, had 7,172 and 10,612 late. The load itself lagged by seconds, and in the second the library was late too. Nine processes were enough.
The first also had late requests in other regions as a cut healed. They did not recur with a release build, nor in the simulator.
