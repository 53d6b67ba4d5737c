# Starved servers

## Problem
On 60 machines, six nodes were made to run a tenth of the time, and the median write doubled. It recovered when the sequencer alone did.
A term ended only after 1.4 s without an anchor, and replicas were ranked by their quickest pings, which a starved one still answers. So nothing replaced either.

## What to measure
| Option | |
|---|---|
| Acks and round trips | Argued. They mix distance, queues and the measuring side's own trouble, and each role would need its own rule |
| Each replica's slowest recent pong | A prototype kept the reads' p99 at 91 ms, against 99. But it needs eight times the pings, and does nothing for a leader or a disk |
| How late the protocol's timers fire | A prototype kept the median write at 90 ms, against 165. But that lateness includes the thread's own work, and the sequencer always has the most. At saturation each would resign in turn |
| **How late an idle thread wakes, and how long a sync takes on its own thread** | Built. It shows the machine, and hardly the role |

Four wake-ups and one sync make one figure in the unit of a round trip. So the existing choices of a sequencer and a leader just add it to distance, and a
sequencer that is 20 ms slow does not move to a region 65 ms away. On real processes a well server's lag was 2 to 3 ms, and that of one that ran 1 ms in 10 was 23 to 30.

## Who judges
The prototype sent lags to the sequencer, which knows nothing in a new term, and nothing of replicas. But every replica already gets every node's report.
So each replica judges, and its verdict rides on the quorum checks that nodes make anyway. It takes no bytes while nobody is starved.

A server is compared with its own region too. Otherwise a region with slower disks, or with all the load, would be starved as a whole, and the sequencer would leave the leader's region.

## Sending clients elsewhere
| Option | |
|---|---|
| State a long queue | Argued. The library forgets that in a second, and meanwhile stops hedging |
| `GoingAway` | Argued. Older clients know it, but each would make a new connection, and a wrong verdict under load would start a storm |
| **A hint that reorders the two nearby links** | Built. It opens nothing, and sends nobody abroad |

I first failed `/servingz`. But HAProxy then closes the sessions, with writes in flight. A starved node now drains as a stopping one does.

## Wrong guesses
- To stop flapping I doubled each server's verdict at each relapse, and had the leader count starved terms. In a simulation where a role starves whoever holds it, the sequencer
  still moved 24 times in three minutes, and the leader 16. Each new leader forgot the count, and two starved replicas passed the lead to whichever had the smaller figure.
  Now every replica follows both roles' tenures, and only a server that is not starved can take over. Each moves 4 times.
- I expected the replacement of a slow leader to restore every region. It does not restore Europe. With replicas 2, 2 and 1, every quorum within 80 ms of Europe has both eastern replicas.

| Simulated, 30 nodes: 3 nodes and the leader slow, the sequencer too. 2 s later | Median write: east, west, Europe | Slowest read |
|---|---|---|
| Quiet | 73, 72, 88 ms | 67, 67, 83 ms |
| They run 1 ms in 10 | 73, 72, 100 | 67, 70, 105 |
| They run 10 ms in 100 | 73, 74, 130 | 68, 68, 144 |
| Their disks take up to 80 ms | 74, 74, 148 | 67, 68, 144 |

Europe's floor is then its 140 ms to the west. Only more replicas would lower it.

## On real processes
Nine nodes on seven cores of a busy machine, with the old and the new build in turn. The new one has other changes too. Each figure counts from 2 s after the fault, and is over the same run's quiet one.

| | Before | Now |
|---|---|---|
| Slow sequencer and leader (`grey/slow-tenth.toml`): median write | 1.81, 1.55, 1.71 | 1.15, 1.00, 0.89 |
| The same: reads' p99 | 1.38, 1.45, 1.48 | 1.12, 1.33, 0.91 |
| Slow sequencer, 2,500 writes a second: median write | 2.25, 2.64, 1.85 | 1.21, 1.03, 1.21 |
| The same: reads' p99 | 1.67, 1.76, 1.39 | 1.45, 0.85, 1.31 |

The quiet median itself varied from 102 to 149 ms, and was higher with the new build in five pairs of six. So these runs show the gain, but not that the targets of 1.15 and 1.3 hold. With every server slow, no term ended in one run.
