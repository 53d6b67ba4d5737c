# What fills the tunnel

## The questions
[Three nodes collapsed](a-quarter-million.md#overload) on real machines, under a crowd that they survive on one machine with the toll. So the one-machine model lacks something, and a second model would be a second guess.

1. Which packets fill a node's tunnel in the collapse, and which keep it full afterwards? That takes the same three nodes, with a sample of their packets by kind.
2. Does 0.4.0 collapse there too, or is this a regression?

## The answers
One run of each build: commit 97bbead8 and 0.4.0, on three nodes and three replicas of 4 cores, with 24 load machines. 40,000 clients came in 20 s and asked for three derives a second each. Then 60,000 more came in 10 s, and later the rate fell to a tenth.
Every 2 s, each node sorted up to 2,000 of its packets by their headers.

| At one node | Packets a second, in and out | What they were |
|---|---|---|
| 2,000 new clients a second, on time | 56,000 to 68,000 | Two thirds were TCP. The node accepted 2,600 to 3,900 connections a second, so a client made over four in all |
| 40,000 clients asking | 78,000 to 108,000 | Half were datagrams. Only 7% of derives were on time, and 8% with 0.4.0 |
| 100,000 clients, and for 30 s after their rate fell | 110,000 to 123,000 | Four fifths were SYN in, SYN-ACK out and RST in, about 20,000 of each. The node accepted 200 to 1,100 connections. No derive was on time |

1. **Dials keep it full.** The tunnel's queue is seconds deep, so a client gives up its dial before the SYN-ACK comes, resets it, and dials again. The kernel answers each SYN, and the node's process never sees it. So no rule of admission can end this.
2. **0.4.0 collapses in the same way,** with the same packets.

I had guessed at the dials, but thought that 40,000 clients were within the capacity, as they were on other hosts. Here their own arrival tipped it.
With 14,000 clients and no arrivals, 2.5 times the requests kept 87% of the derives on time, had a median wait of 1.4 s, and was 99.99% on time from 2 s after. The earlier run's 22% did not repeat.
0.4.0's run of that failed at its start, probably because I began it while the last run's check still listened.

## The next question
Nodes now time their network's queue, and a client whose dial goes unanswered sends each SYN once, ever more rarely. That ends the collapse in a one-machine model of the tunnel. The last model was wrong, so: does it end it on the same real machines?

**It did.** With a draft of it, 40,000 clients got 114,000 derives a second on time, and 100,000 got 88,000, or 77%. While they arrived it was 29%. From 2 to 10 s after the rate fell, 96% were on time, and then 99.6%.
At 2.5 times the requests it kept 92%. These hosts were quicker than the last ones, but about as quick as those of the first collapse.

## And at full size
In the target's run, nearly all late requests came while a lost region's clients filled their neighbours' tunnels. The new rule acts in just that state, and could help or could turn refugees away. Only 250,000 clients on 30 machines make that state.
So `quarter-million.toml` runs once more, on the release's code, and so do the three overloads on three nodes.

**The target had 99.960% on time, against 99.938%.** Late requests around the lost region fell from 86,391 to 46,993. Elsewhere they rose from 3,877 to 10,986, of which 3,233 came in two quiet seconds at the start.
With one run of each, on other hosts, neither can be credited to the change. It did not turn refugees away: 1,089 requests went unanswered.

**The three nodes did much worse with the release's code than with the draft.**

| 40,000 clients, and then 100,000 | 97bbead8 and 0.4.0 | The draft | bea8a032 |
|---|---|---|---|
| Derives on time a second, at 40,000 | 8,900 and 10,000 | 114,000 | 113,000 |
| At 100,000 | 0 | 88,000 | 23,000 |
| On time from 2 to 10 s after the rate fell; in the next 20 s | 0; 0 | 96%; 99.6% | 39%; 92% |
| The longest pause in writes, s | 19 and 20, or more | 0.15 | 0.28 |

So the cluster no longer stays down, and no term ended, but I was too quick to call it mended. The draft and the release differ in the spread of turns, the growth of calls and the soundings that a jam needs, and ran on other hosts.
In the last run the load lagged by up to 1.2 s. I don't know which of those decided it. The next step is both builds in turn on one set of machines.
At 2.5 times the requests it kept 104%, and recovered within 2 s. One term ended in that run, for the sequencer's distance from the leader. Five times the handshakes is no better than before.

## A leak in the filter
The kept counters showed 2,000 connections a second accepted in a jam, where the rule allows 200. That was [a bug](bugs/a-crowd-from-two-dozen-addresses.md), which needs callers from 16 to 100 addresses. The 24 load machines are such, and one machine's clients are not.
The question for the machines: with that mended, what do the same three nodes keep, and what fills their tunnels then? Both builds run in turn on one set.

**They kept 83,400 derives a second on time, where the old build kept 6,200.** A quarter to half of the packets were then ignored SYNs, and they grew again after the load fell. I take those for spares, which [now wait](bugs/spares-kept-new-clients-out.md).

Two questions are left for the machines.
1. The target's 90 load machines were in the leak's range too, so its filter has never worked. Does a filter that works keep out its new instances, or a lost region's refugees? Only the full size has those.
2. Do the three nodes now recover, with a fleet that they can carry at rest? Three of those machines' size take a small cluster of their own.

Both ran once, at 82257b7c. [Scale](../docs/evidence/scale.md) has the figures.

1. **It keeps out neither.** 99.975% were on time, and 99.9998% outside the cut. The gain over 99.960% can't be credited to the code: these hosts let the load keep its pace. The one node that I looked at took 150 to 250 connections a second, so its filter probably never closed.
   Of the 35,753 late requests, 18,263 were settled clients' from 8 to 11 s into the cut, and 7,734 in a second wave from 16 to 19 s, which I did not trace. That node's tunnel then carried 125,000 packets a second, about its limit, with half of its cores idle.
   Nearly all refugees go to the nearest region, which doubles its load. Untried: spreading them over both, and moving before the leases end.
2. **They keep their peak, and recover as fast as they can shake hands.** SYNs fell to a twentieth of the packets within 15 s. These hosts were quick ones again, so only the first pair above compares builds.
   On hosts about as quick, bea8a032 had kept 23,000 derives a second, against 149,000 now.

The large cluster stood idle for three and a half minutes after its run.
