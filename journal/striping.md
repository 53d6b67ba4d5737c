# Writes at saturation

## Problem
60 nodes in three regions answered about 21,000 writes a second, and single seconds ranged from 6,000 to 34,000. On the
sequencer's machine, the one connection to the west spent a quarter of its time limited by its 4 MB send buffer, and restarted
slowly after each pause. Sending four copies of each block cost that machine a whole core. With 100-byte values the same
cluster took about 40,000 a second, so bytes were the limit.

A region that lagged made it worse. With no prompt seat it had no relay, so each of its nodes got a copy across the ocean.

## Options
| Option | Weakness |
|---|---|
| Several connections between the same two nodes | Lifts the buffer's limit, but the same few nodes still send everything. Not built |
| Cut each block into pieces, each with a tree of its own | Needs reassembly, and relays could not check a piece. Not built |
| **Whole blocks take turns at six trees** | Chosen. Blocks overtake each other, so a gap gets 500 ms more before it is fetched |

The sequencer hands a striped block to one near node. Acks and verdicts stay on the usual tree. Stripes cost a hop and the
hubs' shortcut, so they start only at 20 MB a second, where carrying has to stop anyway, and only across regions.

| Offered a second, 60 machines, one run each | 20,000 | 35,000 | 50,000 | 70,000 |
|---|---|---|---|---|
| One tree | 18,100 | 16,500 | 20,300 | 24,000 |
| Six stripes | All | 32,800 | 30,700 | 45,100 |

In the simulator the busiest of 15 nodes sends 2.4 KB for each write of 1 KB.

Single seconds still ranged from 18,000 to 52,000. I took that for the window, which halved whenever one block waited 450 ms, and
could not pass 32 MiB, about 47,000 writes a second. A striped window now shrinks by an eighth, and may reach 48 MiB. That change came
after these runs. At 70,000 offered the median node used 2.0 of its 3 cores, where the busiest never got past 2.5, so every node's own cost comes next.

## One machine
Four times a current etcd was not reached. With 4,096 in flight on 5 nodes the sequencer's thread is the limit, at about 12 µs a write, and
its profile is flat: deciding 27%, applying 10%, storing 8%, decoding 6%. The one
peak, 7%, was the list of receipts doubling, which also stopped every node at once; it and the table of decided writes are now in small
pieces. The other nodes' threads were half as busy or more, so taking all that is not deciding off the sequencer's would gain less than twofold. Not built.
