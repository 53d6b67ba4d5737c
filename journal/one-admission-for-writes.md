# One admission for writes

Replaces the mechanisms of [too many writes](too-many-writes.md) and [one app's flood](a-flood-of-writes.md).

## Problem
Six limits stood before a write: the library's throttle, the app's rate, a pace at each node, the intake's shares, the inbox and the
sequencer's window. Three guessed at the queue from waits of 60, 350 and 450 ms. Yet on 60 machines one app's flood raised the others' write p99
six to nine times, and the rate at saturation swung between 7,000 and 34,000 a second.

Reading them together showed why. A flood's first burst met no limit but the intake's 2 MiB at *each* node, which is 120 MiB in all, or
seconds of work. And the window aimed at a wait of 450 ms, so it built the very queue that the others were trying to avoid.

## Options
| Option | |
|---|---|
| A credit for each app, sent with each block | Argued. The sequencer would count bytes by app and node, on the one thread that all writes need. And the long tail of 2,000 apps, each allowed one write at each node, is unbounded: a second limit for the node would be needed anyway |
| A virtual clock that the sequencer advances, as in fair queueing | Argued. It is a rate, so it does not stop by itself when a link does. An idle cluster must still guess how fast to run it |
| Each node finds its own window from its own waits | That was the pace. Sixty nodes each probe, and none knows how many others do |
| **The sequencer's window is the credit** | Built. It sends its size, and the seats that have asked for more, which share it. Each node divides its part among apps by itself |

At a node, a write may go while *all bytes on their way + its own app's* are under the node's part. So a lone flood takes half, and a modest
app nearly always finds room, with no list of who is greedy. The rest waits in the node for 600 ms, by app and instance in turn. Waiting, not
refusing, is what lets the library's throttle go: a closed loop is slowed by its own wait.

The window follows the *least* wait of a round, against the wait of a quiet cluster. The least, since a slow relay delays some blocks and only a queue delays all.

## What I tried
In the simulator: nine nodes in three regions, 1 Gbit/s each, one app offering 96 MB a second in 16 KiB values. The first five rows time another app through
any node, where its second worst wait is 209 ms when quiet. The last two use its own region's nodes, where that is 86 ms.

| Design | The other app's wait, flood through all; through one | The flood, MB a second |
|---|---|---|
| Window by the least wait, nodes get 2.5 windows | 756; 673 ms | Rises to 70–85 |
| The same with 1.5 windows | 648; 619 | 70–80 |
| 2.5 windows, and blocks paced over the round | 929; 880 | 75–80 |
| Paced, and aiming at 1.25 times the quiet wait | 679; 694 | 70–80 |
| All of those | 545; 632 | 75–80 |
| No growth while one app writes most but not all; 2 windows | 295; 166 | 14–15 |
| **The same, with one window** | **121; 106** | 14–15 |

## Wrong guesses
- I took the bunching of blocks for the cause, and paced them. It changed nothing, so it is not in the product. The cause was the *path*: above 16 to 20 MB a
  second the registry no longer carries blocks, and every app's write then takes three round trips with no queue at all. No control of the queue can mend that.
  So while one app writes most of a round, and others write too, the window stays at its idle size. One majority vote finds that, with no table of apps. An app alone, or many
  together, still get all that the cluster can take.
- I gave the nodes more than the window so that the inbox would never run dry. Then the window is always full, and a modest write waits for a block to land like any other.
  A block stays in the window for two round trips and its writer waits for one, so half a window keeps it nearly full.
- An idle window of 4 MiB, behind a 100 Mbit/s ocean, took 1.3 s to drain and ended the term. A window that is not in use now shrinks to 2 MiB.
- I tested only on nine nodes. On sixty, a node's part is 35 KB, so one write of 60 KiB overdrew it and shut every app out: the independent check found the other app waiting
  1.5 s, with 146 of 375 writes unanswered. A write now counts for at most a quarter of the room against other apps, and in full against its own. The other app's longest wait is then 238 ms, against 90
  when quiet, since sixty such writes still fill the window. The flooding app's other instances are refused along with the flood.

## On real processes
Commits 7f74865 and 197c113 in turn, three runs each, on a quiet 32-core machine. `one-app-floods.toml` with floods of 6 s, then `./compare`. The other apps' quiet write p99 was 112 to 115 ms, and 131 in one run.

| | Six limits | The credit |
|---|---|---|
| Others' write p99 beside small writes, ms | 255, 137, 187 | 132, 133, 135 |
| The same beside 64 KiB writes | 221, 235, 222 | 149, 143, 139 |
| Their read p99 beside small writes | 206, 129, 187 | 123, 123, 125 |
| The flood's own small writes, thousands | 111, 150, 159 | 167, 171, 167 |
| `put`, thousands a second | 42, 42, 43 | 43, 45, 45 |
| `put_4k` | 79, 72, 78 | 71, 76, 79 |
| `put_flood` | 67, 63, 65 | 57, 65, 66 |
| Its refusals, thousands; its p99, ms | 750; 560 | 30 to 90; 1,500 |
| Its slowest client, over the mean | 0.43 | 0.69 to 0.75 |

So the flood now pays with its own wait, where it used to pay with refusals. These ran with the library's throttle still in. It has not run on separate machines.

## What it does not do
The sequencer sees only writes, so a flood beside apps that only *read* is held to half again the quiet wait, plus 30 ms, and not to the idle size. A burst of more than
the node's idle part, 17 KB for one app on 60 nodes, waits one more round trip for its credit.

## What a second reading found
| Fault | Now |
|---|---|
| In a fail-over no credit comes back, so after 600 ms a node refused all but about 14 writes as too many | That time counts only while the node's writes are being answered. Otherwise a write waits 3 s, as a confirm does, and gets 503 |
| The hold and then the patience for a receipt came to more than a request's deadline | The patience counts from the write's arrival |
| Four floods of large values, at a quarter each, filled a node | A reserve lies beyond the room, for apps that hold nothing back. Making each write leave its own size free would have starved a modest app's large write beside two floods |
| Sixty large writes, one from each node, filled the *sequencer's* window | A window that one app has filled takes the others' writes, up to half as much again. Their longest wait on 60 simulated nodes went from 238 to 157 ms, against 90, and on nine from 165 to 125 |

For the last I first let any app with few small writes pass, which gave the same figures. But it scans the apps for each write, and with thousands of busy apps the largest could starve.

The cap on one app's flood stays. After a heavy load's writes had come down to two round trips I tried without it, on nine simulated nodes: the flood got 2.2 to 2.8 times as much, and the other app's longest
wait rose from 109 and 124 ms to 266 and 357, against 87. An app is so held to 14 MB a second or three times the others' writes, whichever is more, and 50,000 writes a second are out of reach for a mix that is more lopsided.
