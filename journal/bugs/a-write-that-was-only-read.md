# A write that was only read

## What happened
Six of nine members are cut off. The other three reach the registry, which carries their blocks and anchors them at once. The three apply those, and reads show the writes, while the writers get `outcome_unknown`.
Then the three stop, and the replicas go back. The six have run on, so no roll is called, and the writes are gone. [Another deal of the simulator's dice](seven-scenes-and-another-deal.md#a-write-that-was-only-read) found it, in 20 of 60 deals.

The roll call's exception rests on a majority having stored each write that a client knows of. That held for acknowledgements, and not for reads.

## Options
| Option | Verdict |
|---|---|
| Always call the roll | A restart of the replicas beside one dead member would need an admin |
| Carry only while a majority has lately stored blocks | The sequencer does that already. The blocks of a cut's first moments still pass |
| Apply a block only once a majority has it | Every read waits for the head, so all reads would wait, and stop with the writes |
| Show it once more than half of the minimum have stored it | That is all that the roll call needs, and two nodes by default. But nodes hear only of majorities, so it takes a new message |
| **A read that touches the write waits until a majority has it** | Chosen, and [then widened](#the-first-mend-stopped-lists) |

I had taken the third for the only form of that rule, and so called it large. But each node already knew which names a fresh block had changed, since their reads wait for its mark. The change is one more condition there: the same that a write's answer has.

## What it costs
Old and new are one build with a switch.

| Read | Before | After |
|---|---|---|
| Lists in the simulator, which wait for every fresh block. Nine nodes in three regions, 1,000 writes a second, one run. The regions' medians | 68.25, 68.25, 83.5 ms | The same |
| Their worst | 88.75 ms | The same |
| One name that four writers put without a pause. Five real nodes on six cores, a development build, data in memory. The medians of three runs | 2.88, 3.04, 3.48 ms | 3.18, 3.63, 3.64 ms |
| Their 99th percentiles | 8.9, 9.2, 12.2 ms | 9.7, 12.6, 12.0 ms |

Across regions, word of the majority comes with the anchor or just behind it. If the nodes' majority is further away than the registry's, such a read waits as the write's answer does. In seed 293 below, with nodes missing, that was about 100 ms.

## The first mend stopped lists
At first a read waited until a majority had *stored* the block. I took it that none could only where no majority was connected. A tester showed two ordinary faults where one is, and every list, batch read and watch got 503 until the fault ended. So did every read at a node that had restarted. Release 0.6.0 served them.
- Five nodes are in the regions a, b, c, a and a, and the two outside a die. Three have the block, but "stored" takes two regions.
- Two of three disks fill. One node has the block.

| Option | Verdict |
|---|---|
| The sequencer also tells the height that a majority has by count, or over half the minimum | The first guess. It mends the regions, and not the disks |
| Show the block after a timeout | That is the loss again |
| Ask the peers which head they know | A node pings about six, which are no majority of a large cluster |
| **The registry counts who remembers the head** | Chosen |

The roll call's exception never needed the block on a majority's disks. It needs one of those that ran on to object, and a process objects to a registry that lacks a head which it merely remembers.
A node for which the log stands still already sends `Links`, and serves only on the registry's `Reach`. From format 7 the first names the node's head, and the second the last head that most members have come to. So reads wait until a majority has stored the block or remembers it. A write's answer still waits until it is stored.

If the replicas then go back and the few disks with the block are away, the cluster stops and asks for a recovery. It does not go on without the write.

My first version asked that most name the registry's very head, since I thought that it stands still. The new scene failed at its second seed. A sequencer stops carrying when the first unstored block is overdue, and one whose term began above that block never finds it so. It carries until the registry's room for that is full. I left that as it is. Meanwhile each list waits for the next reports, which come every 300 ms.

The other cost is a pause. Nodes count as stuck after 350 ms, and send `Links` from 160 ms later, so a list that meets the fault waits a little longer than those together.

At format 6 no server tells what it remembers. There a node takes any `Reach` that lets it read for that word. A minority that is cut off gets none, but the majority may not yet have heard of the last head.

## A read that outlasted a pause
With only that, ordinary seed 293 failed. A list waited for the majority's word, and its process was paused for 10.7 s. It answered on waking, under a quorum check from before.

My first guess was that the word had come first on waking. The 3 s were checked after the marks, and a mark undid the refusal. That hole was real, and had been there for the 2 ms of a sync. Now the time is checked first, and what is refused stays so, which made a flag needless.

But the seed still failed. The word had come *before* the pause, and the simulator ran the woken read only at its service's next timer, up to 48 ms later. No process can prevent a pause between its last check and its send. So the simulator now runs a read when its mark wakes it, as Tokio does.

## What is left
- With [witnesses](../../docs/operate/witnesses.md#the-guarantee) no roll is called, and a read can still show a write before they have its note. Waiting for them too would stop lists while two are down.
- At format 6 the loss is narrowed, and not closed.
- A backup can have a write that only the registry carried.

**Tests.** `no_read_shows_a_write_that_only_a_minority_has_applied` and `dropping::unstored` in the simulator, `unmarked` in the node's rules, `a_head_counts_as_remembered_only_once_most_members_name_it` in the registry's, and the model's case `ReadsAwaitAMajority`.
