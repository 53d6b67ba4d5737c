# Cuts between key nodes: every rule, and the waits

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/cuts.md) is the one that is kept up to date.

A *cut* is a partition of the network, complete or partial. The [architecture](architecture-in-detail.md#words) defines the other terms here.

Wherever a majority of key nodes is connected, directly or through each other, and reaches the registry, its nodes go on
serving. If the members span three regions and that majority is all in one, writes wait for a member of another, or for `kedge node remove` of those that are gone. All others refuse after 8 s.

## Proof of a majority
A node serves only while it has proof that it belongs to a connected majority. Each of these proofs is good for 8 s:

| Proof | When it is needed |
|---|---|
| The registry says that a majority has stored a new block, and that term's tree names this node as heard | Always, while all is well |
| A peer that answers this node's pings has just had that proof twice | This node can't store blocks |
| The registry finds this node in a majority that answer each other's pings | No majority can store blocks, as when most disks were rolled back or are full |

A node counts towards a majority only once it has checked its disk against the registry. Opening a large store takes time, and derives need no data. So it counts for derives as soon as it has checked its
view and the last header in its log. It then derives while it catches up, unless its disk fails or the data is missing.

The third proof counts only once a majority has stored a block in the current era, that is, since the last recovery. Whatever the proof, a read still waits for the head that its quorum check returned.

## When the log stops moving
A node is *stuck* after 350 ms without progress. It then pings six *contacts*, two in each region, replaces those that
stay silent, pings twelve while no far one answers, and tells its replica who answered. So its traffic does not grow with the cluster. In calm times it pings them
every 20 s, which keeps the links open for the next sequencer's tree.

| What the links show | What happens |
|---|---|
| A stuck majority that does not reach the sequencer, or whose best linked nodes have twice its answers | The registry ends the term. The next sequencer is the one of them nearest to its leader, and best linked |
| A contact that the tree still reaches | It becomes this node's *foster*, and this node its *ward*. It sends the blocks of the last 1.5 s and all later ones, and passes acks and forwards up. A foster has at most four wards, and may itself have a foster |
| A majority that the sequencer hears only with the help of fosters | It resigns once the tree's own acks are late too, unless it never had a majority without fosters. The next tree's relays are the better linked half, and a node that was late in the last 30 s relays last, unless it is among the first three of its region to come back |
| Blocks keep coming, but forwards go unanswered for 450 ms | Forwards go up the tree for 30 s. Each node on the way also tries its own link to the sequencer, and a repeated forward also goes through two contacts |

A node that has been stuck for 800 ms, is in no such majority, and gets no answer from another region refuses reads and writes
at once, so that its clients go elsewhere. It derives until its 8 s are over.

## After a cut
Servers repeat an unanswered TCP connection attempt every 250 ms. A node serves again as soon as it has a quorum check and proof of a majority. Until it has fetched the blocks that it missed, it
[reads through a node that has them](../../docs/operate/joining.md).

## How long requests wait
The longest wait of any request at a node of the connected majority, in simulated time, with round trips of 65, 80 and
140 ms. Writes are over plain HTTP, so each includes a quorum check. Derives never wait.

```sh
cargo nextest run --workspace --lib cuts:: --success-output final
```

| Cut, with 60 nodes | Write | Read |
|---|---|---|
| The sequencer's region from the others, both ways or inwards | 1.1 s | 0.09 s |
| The same, outwards only | 1.0 s | 0.3 s |
| One far region from the sequencer's, both ways or one | 1.1 s | 0.5 s |
| 31 nodes from the other 29 | 1.2 s | 0.09 s |
| 29 nodes, the sequencer among them, each from everyone | 1.0 s | 0.09 s |
| The sequencer from 10 nodes | 0.7 s | 0.2 s |
| The leader's whole region, replicas too, with 15 nodes | 0.95 s | 0.8 s |

Random cuts take longer. When each node outside the barest majority loses half its links, the sequencer among them, the slowest
write took at most 1.51 s in 60 runs with 60 nodes. With 9 nodes it took over 1.5 s in 7 runs of 44, and at most 1.84 s.
