# Losing the leader's region

## Problem
With the region of the registry's leader and the sequencer cut off, writes paused for 1.4 to 2.2 s on separate machines, and some took over 2 s. The two
regions that are left are 140 ms apart, and a quorum needs both. So we counted round trips in the simulator's trace.

| Step | Before | Now | How |
|---|---|---|---|
| The last heartbeat arrives, and the time-out | 330 ms | 230 ms | A pre-vote deposes nobody, so it starts early by its own round trip, up to 100 ms. A leader that is heard meanwhile stays |
| The first successor's turn | 100 | 0 | It stands beside the leader, and was lost too. A replica waits only for those that answer pings |
| Pre-vote and vote | 280 | 280 | |
| The first commit | 140 | 140 | |
| The end of the term | 160 | 0 | It is proposed on winning, and commits with the first entry |
| The next sequencer fetches the last carried blocks | 0 or 140 | 0 | Each replica offers them to its region with the new term |
| The first blocks | 280 | 140 | A new sequencer took its quorum for near until it had measured it, and had nothing carried |

| Simulated, 15 nodes | Before | Now |
|---|---|---|
| The slowest plain write, 6 seeds | 1.17 to 1.26 s | 0.80 to 0.95 s |
| The slowest read | 0.87 to 0.98 s | 0.67 to 0.77 s |
| From the loss to the first write, 49 seeds with uneven cuts and kills | | 0.61 to 0.80 s |

On real processes (`outages.toml`, 9 nodes, one busy machine) writes paused for 0.70 and 0.78 s, and no request was late. Release 0.2.0 paused for 1.02 s
in one run of `lost-region.toml` with 15 nodes. Neither is the figure for separate machines.

## What only real processes showed
The simulator cut every link at one instant, so the tree and the registry always had the same blocks. In the lab the next sequencer began
194 ms after its term did, because the registry had a block more. The simulated test now cuts some links 10 ms before the others.

That test then found two more round trips. Raft's library first guesses that a follower has the whole log, so a follower that lacks one entry costs
a round trip; the new leader now starts from what each last reported. Our first version sent that, and then the same again with the
proposal. The library ignores an append that starts below the follower's commit, which the first had just raised. Now it is one message.

A killed region had two tails of its own, each over 1 s. The first pre-vote could reach a replica that had not yet noticed, and the next came 300 ms later;
it is now repeated every 50 ms. And the election could end before the sequencer's region had been silent for long enough, so its closed link now counts too.

## Ending a term before leading
The winner's state may lack the last commits, but the command names the term that it ends, and does nothing in any other. The test is only that
no node of the sequencer's region has been heard for 300 ms, or that its link is gone. If just that region's replicas died, the sequencer is replaced needlessly. That costs
nothing beside the election, and it would have been moved to the leader's region 10 s later.

At first the leader, once it led, took that term for an inherited one, as old as the last anchor. In one real run it ended it again 250 ms later. A term that has no block yet now counts as new.

## Not done
- Followers could send their pre-votes unasked. That saves 60 ms, for a new rule about who is the candidate.
- A sequencer could make blocks before its term has committed, and save 140 ms. But a term's first block must start from the head that came with it, and that is not known until then.
- We planned to dial a known heir in each region in advance. Forwards already go by the new tree's open links until their own is up.
