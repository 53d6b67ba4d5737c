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

The last column still misses 1.5 s. A relay with half its links is prompt under one parent and lost under the next, and each
such move costs its subtree the 350 ms that it takes to notice, and two round trips. Its test allows 3 s.

## Wrong guesses
- **"Prompt" shows that the sequencer hears a node.** A new sequencer inherits that set as a guess, so a node that could only
  listen was vouched for by each new term. The route now names who was heard.
- **A sequencer that can't send is cut off.** The majority fetched its blocks from the registry, which carries them, and their acks
  still arrived. It limped on, and truthfully had a majority.
- **Acks through a foster can be merged like any other.** A node took its own descendant as a foster, and acks circled every
  5 ms for ever. The idle-traffic check caught it. They now count their hops.
- **Nothing else rested on "a node serves only after a new anchor".** Two things did, and seeds found both within minutes. A watch
  learnt of a state copy only from the next block, so it said "no change". And after a recovery, nodes served a head that
  one disk held.
- **A sequencer outside the stuck majority is cut off.** Reports outlive the trouble by a second, so healthy terms were ended just after
  they began. And on 60 machines under a flood, the sequencer's pings waited behind its blocks, and it lost two terms. Anchors
  must now have stopped too, and its acks count as its links.

## A lost leader's region
The new leader used to give the old sequencer 300 ms to call. The nodes' links have shown by then that they miss it too, so
the term now ends at once. Far nodes send the new term's first forwards up its tree, which uses the contacts' open links, while
their own link to the sequencer shakes hands. In the simulator the slowest write takes 1.2 s, and the slowest read, which
waits only for the registry's election, 0.95 s. So a p99 of 350 ms needs a run of about 90 s for each such loss, or a quicker election.
