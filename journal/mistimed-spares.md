# Derives that were held when their region went

On 0.7.0, a rig with a network namespace for each host had 684 to 777 late requests when a region was killed or frozen, and the lab's own rig 0 to 8. `late/sick-then-lost.toml` held 3 to 12 derives for 1 s, and a run at full size 1,726.
The floor is 0: a client has 75 ms to notice, and the farthest region is 140 ms away.

## Why the rigs differed
- **The lab's clients connected for free,** and then had 5 s to settle. In the other rig they connect through full networks, where a ping takes up to 2 s. A toll now has `from_the_start`, and `regions/rushed-killed.toml` and `rushed-frozen.toml` use it.
- **The other rig's switch is an ordinary process.** On seven cores of a busy machine it waited 30 to 100 ms for a core in most seconds, and both builds had about 20,000 late. At real-time priority 0.7.0 had 684 again. All its figures here have that priority.

## The trace
Each client kept a log of its choices, and printed it for a late request. Of the seven waits of about 1 s that I read, six were alike, and so was the one in `sick-then-lost`:

1. A spare is hardly used, so its first ping stood for its distance. That was 100 to 2,000 ms for a node next door, or 89 ms in a sick region.
2. A refuge then won the first race. The spare escaped blame, since it had not yet had its "round trip".
3. So it was the best link, and had been silent for 250 ms. That passed for a deep queue, and the next derive was held for 1 s.

A mistimed refuge also got no last chance, or was ranked behind the far one. The earlier guess, a missing refuge, explains only young clients' waits of about 300 ms.

## What changed
Simulated figures are of seeds 1 to 3 or 4. Changes that share a row were not measured apart.

| Change | Measured on | Without | With |
|---|---|---|---|
| A link is timed again, soon if its last two waits differ, and else at four times its age. Blame goes by the region's best timing. Nothing is held while some node shows room. With these went the young clients' and the reads' changes | `rushed-killed`, one run each | 50 late | 1 |
| A refuge's queue does not count for home. A derive passes over a silent node, and moves for free from nodes that have lost a race. With all the others | The simulated frozen region with hiccups | 17, 27, 29 | 10, 5, 19 |
| Refugees forget a refuge's queue with half-lives of 1 to 5 s, not all of 1 s | The nearest region has three fifths of the room: % on time | 89, 89, 92 | 98, 97, 98 |
| The pool wakes for its first refuge, and dials it at its first hedge | The longest wait of 60 young clients, with the rest | Over 250 ms | Under |
| A renewal at a quiet spare is hedged after 0.75 s, not 1.5 | Seeds in which a lease lapsed early after the majority went | 2 of 4 | 0 of 6 |
| A renewal may go to a fifth link. Silence on a stream counts from its start | Four silent nodes without UDP: late for | 8 to 14 s | 4.5 s |

The second row came from traces too. A refuge that had just had a hiccup stated 90 ms, so its client gathered for 125 ms and then gave its frozen home 400.

The last two mend older faults, which only showed once the other changes dealt the simulated fleets anew. Two tests had held by the luck of their seed, and had kept [waking for the refuge](bugs/a-young-client-without-a-refuge.md) out before. The refugees' bound is now 94%, from 90.

## Results
Every run of the finished change is given. The machine was shared, and there was no time for three alternating runs of each.

| Late requests | Before | After |
|---|---|---|
| The other rig, frozen, release builds in turn on one seed | 756 | 9, of which 7 were new clients' |
| Killed, likewise, on two seeds | 684 | 14, of which 10 were new clients' |
| Frozen and killed, while the machine's load average was about 100 | Not run | **7,795 and 1,695** |
| `rushed-frozen`, in a development build | Not run | 6, all new clients' |
| `sick-then-lost`, likewise: derives held for 1 s; other late requests | 1; 7 | 0; 4 |

In the two bad runs the load stalled for up to 275 ms, also before the fault, and touched most of what was late at the onset. But 11 requests there still waited over 0.9 s untouched. Most of the 7,795 came in one jam of 3 s, from 5 s after the freeze. It is not traced, and I can't say that 0.7.0 would have had it too.
A development build with only the first changes had 1 late at a kill's onset in the other rig, and 653 in all. Its load lagged by up to 231 ms.

`regions/deaf-leader.toml` had 6 late with nearly all the changes, and without. The rig's cut, crowd, surge and two regions were not run.

## What failed
- Ending a hold early, passing over silent nodes, and the refuge's queue each gained nothing for the crowded refuge by itself: 87 to 92%. Half-lives of up to 10 s were no better than 5.
- Letting a renewal that four silent nodes have dial further was not enough. The fifth link came, and was never asked.
- Sharing one distance among a region's links was not built. A region is only a label, and a farther node would seem silent all the time.

## What is left
- **A pause of the whole network** of 50 to 100 ms, as the starved switch made, costs thousands of requests on networks that are half full. Each waiting derive sends three copies and three taps, nodes then state 150 ms, and clients hold for up to 1 s. It was not run again with these changes. A hold of about the stated queue, and not five times that, is untried.
- **A refuge near its capacity** has bursts that make some tens late. Gathering takes the time that a last chance would need.
- **A young client** that is idle, or whose refuge has turned it away, still needs a tap and a handshake abroad: about 300 ms.
- **A second region that restarts** overloads the third at full size. Nothing was tried. A cheap idea: let no derive take a last chance while the client has lost a whole region and its refuge states a queue.
- **A frozen region's thaw** was not traced.
- No test fails for the refuge's queue, or for passing over a silent node, alone.

**Tests.** Each of these fails without the change: `fleet::regions::onset`, `a_young_client_that_has_no_refuge_dials_one_in_time` and `refugees_spread_to_a_farther_region_if_the_nearest_lacks_room`.
