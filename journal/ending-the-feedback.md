# Ending the feedback

## Problem
Six nodes with 40,000 clients were on time for 8 s, and then next to never, with no fault. [The first cure](storms-from-the-library.md#what-60-machines-showed)
failed because there were four loops, and it cut none of them:

| Loop | Why it did not stop |
|---|---|
| A late request was copied to two more nodes, each of which paid for a wake | Every lease, pong and new link refilled the retry budget, each win paid four back, and its trickle was above a client's own rate |
| It then dialled, and called the dial off when the answer came | Five back-offs each bounded one kind of dial, and nothing bounded their sum |
| A node accepted callers faster than it shook hands, and closed the oldest | Those were the ones that it had paid for |
| A full node shook hands before it refused a spare, and never closed one | |

## What a stream gives for nothing
A node's cost is for each wake of a connection, not each request. As its queue grows, each wake brings more requests. So with one connection
in use for each client, the queue can't exceed the clients times a wake, whatever they ask. Copies triple that, and past 250 ms it is an outage. Stopping the
copies is therefore most of the cure, and no request has to be refused.

## Choices
**The node says that it is behind.** An experiment had let the client guess it from slow answers, which slowed fail-overs: a node that has just paused looks the
same. Now a node puts `Queue` ahead of its replies. A paused node says nothing, so its clients hedge after 4 ms as before. The figure is that app's own wait, so a
greedy neighbour changes nothing. It halves each second in the client, since a spare that remembered a stall once made 1,110 derives late.

**A budget counts only copies.** A share of answers can't pay for a fail-over, in which every request moves. But those are no copies: the failed node does no work.
So a request moves for nothing once another node has answered and its own has not, and the attempt that found this out is given back. A burst of 2,000 leaves a
frozen region after one round trip abroad, where the old payback of four needed several. The first design had one floor. I added three (4, 2 and 1 credits) on paper, since hedges
at 4 ms on a noisy machine would otherwise have emptied it before a real pause.

**Late is not silent.** A late request only brings forward the dials that the client would make anyway. I first let it look further after 250 ms for each silent
node. A stall of 2 s then brought 1.7 dials from each of 4,000 clients, just when the nodes woke. With the square of their number, the simulated fleet's first second after such a stall
went from 61% on time to 94% (the nodes' model gained its test of the queue in between, so not all of that is this change). The price: a client whose region and whose third node freeze together waits 2.25 s, where it waited 30 ms.

**Dials that find nobody are free.** Charging for them would leave a client with no credit at the end of each outage. They have the one pause that remains.
A proxy in front of a dead node closes without a word, so a live node that turns a caller away says so, with a TLS alert.

**Three needs, not two.** With only "spare" and "needed", either the dials of a stall are all served when the nodes wake, or a crowded node refuses a client whose
only link has frozen. The need is a protocol name in the hello that no node chooses, so old nodes ignore it. It also tells a node that the client can read `Queue`.

**A count of waiting handshakes was not enough.** With only that, spares took half of a core on which requests were already late, since strangers have a line of their own.
A node now also looks at its apps' queue.

Kept from the first cure: the line at four fifths of the connections. Its 40 s pause and its use of the nonce as a flag are gone, except that a node still reads an old client's hello that way.

## The simulated fleet
`testing/sim/src/fleet` has 1,200 real clients and six stand-in nodes at half their capacity. The first column is 0.2.0's driver, put back for one run, against
nodes that turn nobody away and state nothing. Percent on time:

| | 0.2.0 | Now |
|---|---|---|
| Five times the requests, for 4 s | 28 | 99.8 |
| The second after it | 18 | 100 |
| 2 to 5 s after a stall of 2 s | 31 | 100 |
| 6 to 9 s after a start all at once | 45 | 100 |
| A region frozen for 6 s, and the 6 s after | 41 | 100 |
| Then a node lost, 5 s | 46 | 99.9 |
| 200 clients, the second after a stall of 10 s | 98.7 | 99.7 |

A wrong turn: my first nodes answered in no time at all, so every region was at distance 0, and clients kept their two links abroad. I took the result for a fault in the budget.

## Fail-overs
The lab, with 9 nodes and 300 clients, before and after c4e936f and 71fcf05. One run each, side by side on a machine whose host was busy.

| Workload | Avoidably late derives | Late after its end, s |
|---|---|---|
| `one-at-a-time` | 0, 0 | |
| `leader-region-cut` | 0, 0 | |
| `frozen-region` | 12, 18 | 0, 0 |
| `restart` | 1,533, 1,635 | 1.83, 1.95 |
| `registry-outage` | 1,632, 1,706 | 0.91, 1.23 |
| `stalls` | 149, 433 | 0.05 and 0.24, 0.08 and 0.43 |

The last four are worse by 0.1 to 0.3 s of traffic. In `restart` and `stalls` the load itself was up to 0.3 s late, and the write pause, which the servers decide, differed by as much.

## A race is no failure
One run in forty of the test with uniformly slow nodes made over 20 copies of 30 requests, where the budget allows about 14. A copy that happened to reach an idler node won, and was
given back as if it had found a dead one. A derive's copy is now given back only if it was prompt itself.
