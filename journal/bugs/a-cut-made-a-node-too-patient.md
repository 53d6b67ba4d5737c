# After a cut, a node waited a second for a replica that was behind

**Found by** the simulator, once larger idle anchors had shifted its timing.

**How it showed.** In `a_region_reads_about_a_second_after_a_cut_whatever_it_has_missed`, two nodes' first reads took 1.95 s, against a limit of 1.25 s. The first guess, a change to the choice of lenders, was wrong: the times were the same without it.

**Cause.** The rounds that the cut had held back were answered together, and their durations raised the node's patience to its limit of a second. The region's replica then stalled on its own backlog, and the node waited all of that before it asked another.

**Fix.** A round that was given up on counts for at most twice the usual time, or 90 ms. A lasting slowdown still raises the patience, over more rounds.

**Tried first.** Two limits on every round, below. The second shifted all runs, and in one of them (tatters, seed 169) a write took 2.49 s, over its bound of 2 s. That was not traced. So the limit is only on rounds that were given up on.

| Of 14 seeds of that kind | Late | Slowest |
|---|---|---|
| Smaller anchors | 0 | 1.11 s |
| Larger anchors | 2 | 1.95 s |
| And a round counts for at most the patience | 1 | 1.55 s |
| And a round counts for at most twice the usual time | 0 | 1.21 s |

**Cost.** When every replica suddenly slows, a node asks a second one more often at first. That was not measured on real processes. The test passes by 40 ms.

**Test.** The one above, unchanged.
