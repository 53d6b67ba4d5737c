# Pricing derives without leases

[`lease-derives off`](derives-without-leases.md) ends a frozen node's leak. It would be the default if it made no more requests late. It makes more late, and must, so **leases stay the default.**

## The floor
A derive waits for a quorum that is asked after it arrives. With replicas placed 2, 2 and 1, that is 65, 65 and 80 ms, and a client can't miss its answer sooner.

| Region lost in silence | Its client notices | The trip abroad | The check there | Sum, ms |
|---|---|---|---|---|
| us-west | 65 | 65 | 80 | 210 |
| eu-west | 80 | 80 | 65 | 225 |
| us-east | 65 | 65 | 140 | **270** |

So when us-east freezes, each client there whose next request is a derive is late once. That is over half of 83,000 at full size, where the whole run may have 1,450. A node that is only cut off can say so, which leaves the derives of its first 100 ms or so: some 17,000.
Only sending every derive to two regions would end that, at twice the packets. With leases the floor is 0. And where no majority answers for a while, leases carry derives for 8 s.

## Measured
Late requests, in development builds on seven cores. Each figure is one run, and those with a full network vary by thousands.

| `lease_derives = false` in | With leases | Without, as found | With the hint | Copies stay at home | No false cuts |
|---|---|---|---|---|---|
| `late/main-job.toml`, of 462,000 | 17 | | | 238 | |
| `regions/cut-east.toml`, of 242,000 | 23 | 51,978 | 13,037 | 15,387 | 6,164 |
| The same for 5 s, in networks with room | | | | 1,974 | 198 |
| `regions/frozen.toml` | | | 6,988 | 843 | |

In the main job, the loss of the sequencer, the leader or a node made one derive late. All the rest came with the cut of us-west. Its median derive takes 85 ms in place of 4.

[At full size](where-the-time-goes.md#without-leases), 99.695% were on time without leases, and 99.989% with them.

## What was changed
| Change | Why |
|---|---|
| The node tells a client how long its checks take, and the library adds that to each timer of a derive | It took every check for a sick node. Its copies added a third to the packets at rest, and kept the network full for as long as a region was down. Other apps get no hint, so nothing changes for them. Learning it from the waits would need no message, but would also teach a client to bear a node that is sick |
| A node that is cut off refuses such a derive at once, and [calls back](bugs/refused-derives-were-not-called-back.md) | Otherwise each client finds out by one late derive. Without it, `cut.toml` had 1,345 late, and `cut-east.toml` 9,233 against 6,164. It costs in a stall: a tester's eight of 0.35 s make 111 late, and 81 with 0.7.0 |
| [A stand ends the verdict of a cut](bugs/a-late-pong-passed-for-a-cut.md) | That refusal struck the healthy regions in the election |
| A crowd's second copy stays at home | First it went abroad, with a ping to the spare, as commit f442b0e0 has it. It could not be on time there, and filled the third region's network too |

## CPU and packets
Derives already share checks: a node starts one in a sixteenth of a round at most, about 220 a second, whatever its load. At 17,000 derives a second that is one for 77, and its reads start those rounds anyway.

| | With leases | Without |
|---|---|---|
| `cut-east.toml` at rest: clients' packets a second | 15,500 | 15,700. It was 20,200 to 22,300 |
| Between servers | 16,800 | 26,500 |
| Servers' cores in the main job | 3.0 | 3.3 |
| Three nodes with 8,000 derives a second on one thread each: their CPU seconds | 31 | 37 |
| The replicas' | 20 | 21 |
| Late, of 432,000 | 0 | 28,338 |

So a derive that waits costs its node some 17 µs more in this build. The last row is not traced. Those threads were about four fifths busy, and a queue has 170 ms of room where it had 250.

## What is left above the floor
With room in the networks, the cut of us-east is at its floor. In the lab's narrow ones, the refugees need five sixths of us-west's packets, and have 45 ms to spare. The first second's copies fill those for three more.
