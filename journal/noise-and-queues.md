# Telling noise from a queue

With [the first mends](a-region-goes.md), a killed region at full size still had about 6,500 late derives of settled clients in its first 2 s, and a frozen one 13,000. The rig had predicted a tenth of that.
Real machines are noisy: at home a derive took 7 ms at the median and 45 to 76 at p99, and nodes stopped for up to 400 ms. Each client took its own last wait for a queue, and then held requests and put off hedges.
A third of the other late ones at the onset were answered by one node, which had stopped for a moment just then.

## The rig
`testing/sim/src/fleet/regions.rs` has the lab's 2,400 settled clients and nine nodes in simulated time, with distances, jitter, confirms, stalls and hiccups. A run takes 15 to 25 s of one core.
Its network is full at 2.65 times the usual rate. Figures here are single runs of seed 1. A run near that limit either tips over or does not, so small differences there mean nothing.
The earlier trials, with their switches, are in commit efe1a8cd.

## What changed

| Change | Measured on | Without | With |
|---|---|---|---|
| The node states a queue only if it stands: in three of four soundings and two apps, or in two of a session's datagrams that were not queued together. The client's own timing is gone | Not measured alone. It is for the noise above | | |
| An overdue derive goes to each region at the last moment that could be on time | A frozen region, and three hiccups of 200 ms at refuges | 255 late | 11 to 17 |
| A node that has lost a race is blamed by its distance, not by the order of asking | The first 4 s of a frozen region, with hiccups | 67 | 4 |
| Clients bear a queue of 25 to 100 ms before they change node, and not 10 | A step to 2.8 times the rate, with a first hedge at 65 ms | 42,004 | 0 |
| Refugees bear a quarter of that | The nearest region has three fifths of the room | 82% on time | 92% |
| The last stated queue counts for every node | A step to 3.2 times: late in the 6th to 9th second | 28,021 | 2 |
| Pauses wait 2.5 s for a queue under 0.5 s, the node states its mean too, and clients hold longer behind a deep one | The same, in the 5th to 8th second | About 26,000 | 1 |
| No copy or ping while every node seems swamped | A deep queue at three times the capacity: first second with an answer on time | 14th | 8th |
| A read's third attempt comes at 1.5 s, not 1.2 | A stall of 2.8 s: late after it | 997 | 0 |
| A refused ping leaves a node in doubt, and its derives free | Two regions lost, while leases last | 97.3% on time | 99.97% |
| A crowd that is well served abroad goes home over 30 s, not 8 | Not measured | | |

**The surge tipped over by herding.** At 10 ms of queue all of a node's clients went to their spares, where they knew of none and stopped gathering. The swings grew until hedges began.

**Pauses overshoot because they add up a late sign.** The line reached 5 to 10 s where 0.5 s would do, and a paused client goes abroad, where it can gather less. Gathering alone has carried 1.5 times the capacity, so it now goes first.

**Last chances cost something.** A client can't tell the first 75 ms of a lost region from those of a full network, and sends three copies in both. A step past the capacity therefore still makes 2 to 3 s late, about half of it from these copies.

## The packets of a request
For each client and second, at the target's 2.41 requests:

| | Before | Now | Floor |
|---|---|---|---|
| Requests and answers | 4.82 | 4.82 | 4.82 |
| Renewals | 1.05 | About 0.8 | 0.5, if each rode out and only its answer had a packet |
| Soundings, hedges and pings | 0.3 | 0.3 | 0.06 for soundings, at full size |
| For each request, as counted in the rig | 2.57 | 2.45 | 2.2 |

A renewal now leaves up to 0.5 s early if a datagram is leaving, and a spare gets one after 10 s of quiet, not 3. That takes 7% more leases.
Holding its answer for the next derive's would save another 4% by arithmetic, for 30% more leases. Renewing later would save more, but a client would then outlast only 5 s without the registry, not 6. Neither was built.

## What failed

| Trial | Result |
|---|---|
| The client's own timing, for all its nodes at once | The best in a surge without jitter: 3 late at 3.2 times. But one slow answer then holds the next request for 130 ms |
| Only if two of its waits in a row were long | Too slow: 83,000 late |
| A bound on pauses, from the sessions and the rate that passes | 252,000 late at 4.5 times, from 152,000. A client sends for a whole round trip after a short pause |
| Slower growth of pauses, with or without a part that follows the queue | 119,000 to 132,000 at 3 times, from 99,000 |
| Keeping sessions to a frozen region, to spare their handshakes | 739 late at the thaw, from 3. All clients came home at once, into the backlog of their pings |
| A first hedge at 65 ms | It bore a step to 3.2 times, but had 85 late in a frozen region, from 9 |
| Holds of 2 s; ending a long hold at the next good answer; the client's own waits over 1 s | No gain |

I first blamed the pauses for the tipping. Without them it tipped too, and only came back sooner.

## What is left
- **The end of a long stall.** ([That stall is now shorter](bugs/a-deaf-leader-kept-its-followers.md).) On real processes, `deaf-leader.toml` had 1,919 late in one run, and 997 before these changes. That stall lasted over 2 s, so about 350 reads were late whatever clients do.
  Held answers then leave at 3,000 a second in each region, which fills four fifths of the network, and hedges do the rest. The simulated stall has fewer held answers, and does not show it. Untried: let held renewals leave after the reads, and slow both while a queue stands.
- **A refuge at its capacity that stops for 300 ms** makes some hundreds late, since its clients and its neighbours have no room. A queue shows only near the limit, so no rule that follows queues can leave slack.
- **A deep queue** still takes 7 s to drain. Its first second fills it.
- **Two regions' return** took 6 s to 99% from their start in one run, in which the load lagged by up to 455 ms. The nodes served after about 2 s. The last region then had a queue of 300 ms for 3 s, since it sent twice what it heard: calls back, and held answers.
- **The older heuristics** were not switched off one by one, and `Link` still has its fields. Only those that this page names were measured.
