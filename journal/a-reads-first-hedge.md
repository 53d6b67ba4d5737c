# A read's first hedge in a crowd

With a region cut off, its reads' p99 was 753 ms in `late/crowd-cut-off.toml`, and 0.6.0 had 285 to 419. A crowd's client gave a read 600 ms, and the read abroad took 150 more.
A client can't tell a cut from a stall of the registry, where a copy only adds to the answers that leave at its end. So the floor is the longest usual round, and then those 150 ms.

## The change
The first hedge waits 250 ms, which is the wait that nodes too take for a stall. A third attempt still comes at 1.5 s. Held answers leave at the same pace as before.

| p99 of the reads in the cut's first 2 s | ms |
|---|---|
| Before, in a development build | 755 |
| A hedge after 250 ms at least | 548 |
| And after 250 ms and the node's distance at most | 459, 407, 406 |

The second step was needed since a client makes too few reads to learn their usual wait, and often waited its longest, 400 ms. No derive was late in any of these runs.

An earlier try with 300 ms had failed the simulated frozen region. That test was near its bound for [other reasons](mistimed-spares.md), which are mended.

## What it costs
In a stall of over 250 ms each read is sent twice, where it was so only after 600. One run of `late/stall-behind-tunnels.toml` then had 328 late reads and 1 late derive. A study of 0.7.0 had about 270 and none, on another seed and in three runs. There is no like-for-like pair: my own run without the change was of a traced build, and tipped over with 3,498 late derives.

## What is left
**A client without a refuge** sends its second attempt to its other node at home, and dials abroad only at 1.5 s, as before. A traced read of that kind took 1,747 ms. The run with 459 had three reads that took over 2 s. It had no trace, and they are probably of this kind.
Dialling at the first hedge had 1 read over 600 ms against 4, in one run each. It came too late to be tested, and did not land.

Writes there still take 650 ms.

**Test.** `a_read_leaves_a_region_that_is_cut_off_after_one_slow_round`.
