# A longer way, or a queue

Follows [one admission for writes](one-admission-for-writes.md).

## Problem
The window shrinks while blocks take 1.5 times their quiet wait, plus 30 ms. When the nearest region is cut off, they do so with no queue. The window fell to 1 MiB, and there
corrected the quiet wait by a quarter in each round, but only until it could grow a little. So it stayed under 1.5 MiB, and up to a quarter of the writes in `grey/longer-way.toml` were late or refused.

## Options
| Option | |
|---|---|
| A least window of 8 MiB a second | A prototype refused nothing in that workload, which writes 6.5 MB a second. It does nothing for a heavier one, and forces a queue on a thinner link |
| At the least window, take the whole wait as quiet | Built, for floods. Alone, a prototype still had 25 of 10,000 writes late, since the window must first collapse |
| Shrink, and see whether the wait falls | Argued. The experiment holds a third of the writes back for three rounds of 280 ms. The busiest app bears all that, and is refused after 600 ms |
| A quiet wait for each region | Argued. It misses a longer route, and a registry whose quorum has moved |
| Believe any steady wait while no write is held back | Argued. A closed loop that grows slowly would raise the quiet wait step by step |
| **Compare two late blocks with different bytes in flight** | Built |

When the way gets longer, the bytes in flight rise by themselves, so the experiment is free. In a queue, a block with a third more bytes in flight waits a third longer. If it waits the same, within an eighth, the wait is the way's.
The earlier block must have left while the window was mostly unused. A flood's blocks vary enough to pass the test by chance, and each such mistake would lengthen the queue for good.

The target also had a ceiling of 450 ms, so a way longer than that kept the least window for ever. It is now at least an eighth above the quiet wait.

## In a model of one link
These are the tests in `node/src/write/sequencer/window/tests.rs`.

| | Before | Now |
|---|---|---|
| The longest hold of a write, when the way goes from 50 to 200 ms at 6 MB a second | 202 ms | Under 100 ms, also for six such changes at 1 to 50 MB a second |
| A flood's rate 6 s after 50 ms became 280, on a link of 40 MB a second | 15.6 | Over 36 |
| 48 s of flood with stalls and jitter; a link that gets thin under load | The queue stays short, at over 90% of the link's rate | The same |

A link that falls from 125 to 20 MB a second under a load of 60 had a queue of 288 ms after 8 s, since the window shrinks once a round and the rounds are long. I left that as it was.

## On real processes
In two pairs of runs of `grey/longer-way.toml` on six busy cores, 1,221 and 341 of 13,000 writes were late before, and 3 and 8 now. In another run with 8, all were the cut-off region's own,
began within 0.3 s of the cut, and had no answer after 2 s. Those clients were too young to have a spare connection abroad, which is the likely cause.
