# A connected majority

## Problem
Cut the key nodes of the registry leader's region from the others, and let all still reach the registry. With 45 nodes there
were no writes for the whole of a 130 s cut. The registry picked the next sequencer by distance, so it tried one cut-off node
after another, for up to 6 s each. And once a term did work, the cut-off nodes began to derive again: 10.4 s after the cut in
the simulator, and within 12 s on real processes.

Both had one root. The only sign of a majority was an anchor, and the registry told everyone of it. That proves too little, since
the node may not be in that majority. It also asks too much: with 34 of 60 disks rolled back nothing can be stored, although
24 nodes are current and all 60 answer.

## Options for choosing the sequencer
| Option | Weakness |
|---|---|
| Blame the failed sequencer's region | Cuts need not follow regions. Not built |
| Pick among those whom the failed sequencer did not hear | Exact for two sides, and free. But with 29 lone nodes beside the majority, it takes a term for each wrong guess. Not built |
| Each node pings a sample, and reports the share that answers | Six pings can't tell 31 of 60 from 29. Not built |
| Every node pings all | Traffic grows with the cluster. Not built |
| **Each stuck node reports who of six answered, and the registry joins the links** | Chosen. One round trip gives whole components, and the same graph is the proof for nodes that can't store |

## Connected is not enough
A component holds nodes that reach each other only through others. Moving the term can't mend that: if west and east are cut
but both reach Europe, only a European sequencer serves all, and it would move back to the leader 10 s later. So a node that the tree
misses takes a foster. Longest waits, in simulated seconds, with 60 nodes:

| | One far region from the sequencer's: write, read | Half the links of 29 nodes gone: write |
|---|---|---|
| Fosters, and gaps left to the fetcher | 2.8, 1.8 | Over 4 |
| The foster resends its last 1.5 s of blocks | 0.7, 0.4 | Over 4 |
| Forwards follow the acks, the best-linked node gets the term, and no reshuffle while fosters are in use | 0.8, 0.4 | 2.9 |
| A lost forward is repeated after 0.7 s, not 1.4 | 0.6, 0.5 | 1.8 |

The last column still misses 1.5 s, and its test allows 3. A relay with half its links is prompt under one parent and lost under
the next, and each such move costs its subtree the 350 ms that it takes to notice, and two round trips.

One seed a shape had hidden a tail, so I ran 24 of each, with 9 and 30 nodes. Seven of the nine shapes stayed under 1.4 s.

| Runs of 24 with a write over 1.5 s, or none answered | The sequencer's region can't send | Half the links gone |
|---|---|---|
| As above | 11 | 11 |
| **No ack for a block that only the registry brought, and a tree that keeps its shape** | 0 | 12 |
| and the sequencer resigns when its majority needs fosters; set aside | 0 | 10 |
| **A gap is fetched from the peer that showed it, every second time** | 0 | 11 |
| and a stuck node's forwards go up the tree at once; not kept | 0 | 14 |

Then an unrelated change moved the one 60-node seed to 3.6 s. At that size the tail was far worse than with 30 nodes, and
its cause was churn: whoever became prompt could be a relay at once. Resigning had not helped because the next tree churned too.

| 18 runs with 60 nodes and half the links gone | Over 1.5 s | Over 3 s | Unanswered |
|---|---|---|---|
| Stuck nodes also ping three prompt seats, to find a foster; not kept | 18 | 7 | 4 |
| A seat that was lately late relays last, a term starts with the better linked half, and the sequencer resigns | 15 | 3 | 2 |
| **and a node with a short gap asks its foster, although it is no orphan** | 11 | 1 | 0 |

Eighteen runs had hidden a tail again. Traces of the slowest of 48 showed four causes:

- A term's first tree, if it reached under a quarter of the seats, passed for a slow one and was kept for 2 s. Acks through fosters now count for the best quarter.
- The tree kept its shape only after a shuffle, and fosters in use forbid shuffles. So that rule had never run here.
- Once all had been late, all were shaky, and each seat that came back could push out a relay that worked. The first three of a region now keep their places.
- A seat that is prompt in one place and lost in the next flaps every 600 ms, and offers to foster meanwhile. Forwards sent every 700 ms could miss each time.

| 60 nodes, half the links gone | Runs | Over 2 s | Over 3 s, unanswered or refused | Slowest answered |
|---|---|---|---|---|
| As above | 48 | 13 | 3 | 4.0 s |
| The first two mended | 48 | 4 | 2 | 3.1 |
| and a seat that flaps stays a leaf for 5 s; not kept | 48 | 4 | 2 | 2.9 |
| or no shaky relay beside a steady one; not kept | 48 | 5 | 3 | 3.4 |
| or each carrier also tries its own link to the sequencer | 48 | 2 | 0 | 2.8 |
| and the third mended, and a repeated forward also goes through two contacts | 96 | 5 | 2 | 2.3 |
| **and a node that hears no far contact pings twelve** | 120 | 2 | 0 | 2.3 |

The two refusals were by nodes whose four far contacts were all cut off, for some 50 ms. The slowest runs that remain give the term to a badly linked node, which takes 1.4 s to lose it.
After [one more change](two-ways-for-a-block.md#a-terms-first-second), the same 120 seeds gave the same waits, but in one a node refused. It had a gap, so had its foster, and it asked three
peers behind cuts while its wait doubled. That wait is what ended [a collapse](relay-tree.md), so it stays.

## Wrong guesses
- **"Prompt" shows that the sequencer hears a node.** A new sequencer inherits that set as a guess, so a node that could only
  listen was vouched for by each new term. The route now names who was heard.
- **A sequencer that can't send is cut off.** The majority fetched its blocks from the registry, which carries them, and their acks
  still arrived. It limped on, with waits of up to 3 s.
- **Acks through a foster can be merged like any other.** A node took its own descendant as a foster, and acks circled every
  5 ms for ever. The idle-traffic check caught it. They now count their hops.
- **Nothing else rested on "a node serves only after a new anchor".** Two things did, and seeds found both within minutes. A watch
  learnt of a state copy only from the next block, so it said "no change". And after a recovery, nodes served a head that
  one disk held.
- **A sequencer outside the stuck majority is cut off.** Reports outlive the trouble by a second, so healthy terms were ended just after
  they began. And on 60 machines under a flood, the sequencer's pings waited behind its blocks, and it lost two terms. Anchors
  must now have stopped too, and its acks count as its links.
- **Two small messages are harmless.** A node whose foster was also its parent sent each ack twice, in one TLS record. The check that
  a revoked node gets no data goes by records' sizes, and failed. A log of every message showed that it was only acks.

## On 60 machines
One run each. The partial cut paused writes for 1.3 s, and no derive was late. But 122 writes were refused, a second term ended
because the cut-off third reported stalls, and 299 more were refused after the cut healed, when the term moved back to a node that had
yet to catch up. Stuck nodes' stalls no longer count, and the term moves only to a node that has been well for 10 s.

## A lost leader's region
The new leader used to give the old sequencer 300 ms to call. The nodes' links have shown by then that they miss it too, so
the term now ends at once. Far nodes send the new term's first forwards up its tree, which uses the contacts' open links, while
their own link to the sequencer shakes hands. In the simulator the slowest write takes 1.2 s, and the slowest read, which
waits only for the registry's election, 0.95 s. So a p99 of 350 ms needs a run of about 90 s for each such loss, or a quicker election.

On 60 machines the pause was 1.5 s, of which the election took 0.8, and 170 writes were refused. The lost region's nodes also held
their clients' requests for 7 s, so those took 435 ms for a read and 720 for a write, which alone set the p99. Such nodes now refuse.
