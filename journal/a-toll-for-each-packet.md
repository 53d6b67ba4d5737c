# A toll for each packet

## Problem
Two cures for overload ([dropping stale derives](datagrams-past-capacity.md), [the sieve](too-many-clients.md)) passed on loopback and collapsed on virtual machines.
On loopback the sender pays for a packet, and a kernel filter drops it for nothing. On those machines the receiver's cores pay first.

## Options
| Design | Verdict |
|---|---|
| Spin in each server's proxy | It sees streams, so not SYNs, acks or resent packets, which turned out to be half of the problem. Not built |
| A namespace and two TUN devices for each server | Needs other addresses and another way to start servers. Not built |
| **One namespace, whose loopback traffic a routing rule sends into one TUN device** | Kept. The lab's addresses, faults and checker are unchanged, and the queues are in the lab, which can count what they lose |

## What it showed
Three nodes on one core at 20 µs a packet kept 96.6% of 1,500 clients' requests on time. With 4,500 clients of release 0.4.0, no derive was on time from the third second.
Four terms ended, all nodes stopped serving, and 10 s after the load fell they were still late. Half of the clients' packets were lost in the cards.
At 1,000 new clients a second, no first request was on time after 12 s, and the nodes got 9,000 SYNs a second.

## Limits
The card's priority is a guess at a virtual machine's, and it has one queue where real cards have several. A network that is full while the node's cores are idle was not modelled, until [the tunnel](sounding-the-network.md).
Only real machines can say whether the model is fair.
