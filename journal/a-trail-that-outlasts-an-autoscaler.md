# A trail that outlasts an autoscaler

**Problem.** An export fetched each trail from its own node, and the manual said to export before removing one. An autoscaled node serves until it goes. One scale-in from 30 nodes to 6 left 24 gaps, and called each orderly stop a kill. Nothing said which machines had held the master secret.

## Where the records go
| Option | Verdict |
|---|---|
| Into the replicated data, as the records of writes do | Every read would become a write on every node |
| To the registry | Its disks and threads answer the quorum checks, and it has the keys |
| The leaver waits for the next export | An exporter that is down would stop a scale-in, and a kill would lose minutes |
| Every node copies to another | Twice the audit traffic and room in clusters that never scale, whose disks stay anyway |
| Only *passing* nodes copy, to a member that stays | Built. A cluster without such nodes sends nothing new |

A node is passing if it has an issuer or `leave_on_stop`. The files are sealed, chained and anchored already, so the *steward* that takes them needs no key and no trust: what it drops or alters shows as a gap, as on the node's own disk.

## The hand-over
This is how it was first built. Its [pace](bugs/stewards-fell-behind.md), its [last check and the steward's room](bugs/a-leaver-took-its-stewards-word.md) and the [copies of writes](bugs/every-passing-node-sent-every-write.md) have changed since.

- It copies files, not batches. A file only grows, so a piece is a name, an offset and bytes, and the answer is the length that the steward has synced. That one answer covers a lost message, a restart of either side and an emptied disk.
- It uses the bulk link between nodes, but not the protocol's thread. An admin's errand was the other way, but a stranger's link takes only 128 KiB at a time, and a node has no admin's key.
- The view does not say who has `leave_on_stop`. Such a node declines, and is asked again only if nobody else is left. Then the lowest seats come first, since autoscalers mostly end their newest machines.
- A steward that fails is passed over for 30 s. Meanwhile the next gets only the files that the first lacks, or each rolling upgrade would send every trail once for each steward. At a stop, one steward that answers must have all.
- A steward that leaves first refuses new pieces, and then hands on all that it has. So nodes can leave in any order, or together.
- Thinning rewrites an eighth of the room at a time. Its files go only to a steward that was behind. The rest have the originals.
- If no steward answers for 10 s, the node leaves all the same, and exits with 1. Staying a member would put an outage in place of a gap.

## The export
A gap is reported once, and the cursor passes it. So the export must not take a silent steward for a lost trail. While any node does not answer, it reads a copy only as far as that has no hole, and calls the trail `silent`. That also shows a killed node's reads at once, before anybody has removed it.
My first version asked the stewards only if the registry's heads showed unread records. On a busy machine a node left before its last head was anchored, and a test lost a read with exit 0. Now each trail is fetched once more after its end.
It used to ask who the members are before it asked for the heads, so a node that joined in between looked like one that had left. It now asks again afterwards.

## Machines
The obvious place was among the admin log's records. But proposals, recoveries and witnesses count those, and take a new one for an order. So the registry keeps a list of its own, which `admin log --machines` shows. It follows the view after each epoch, so a raise and a recovery need no code. The price is a bound: 4,096 past rows. An export with a cursor has them all.
A certificate can carry names whose signatures are bad, so only the good ones are noted. The first nodes can be seated before the cluster has a time, and a test once showed them as holders since 1970. They get its first time.

## Measured
30 nodes of one thread on one busy machine, a debug build, and 50 reads a second at each node with their own request ids. 24 nodes then went at once, and their folders were deleted. One run each.

| | Reads | Without a record | The export said |
|---|---|---|---|
| Before, all stopped in order | 11,329 | 411 | 24 gaps, 24 kills |
| Now | 9,306 | 0 | Exit 0. All 24 were gone in 0.9 s |
| Now, 12 of them killed | 11,809 | 121, each from a killed node's last 0.09 to 0.45 s | Just those 12 as `unclosed`, and one gap |

In a flood, one node made 5,000,000 records in 86 s, and thinned its own trail. Its steward had all of them, in 1,257 MiB.
Where all 12 nodes were an issuer's, 9 picked at random left together with no record lost. A frozen steward made a stop take 2.3 s.

## What is left
- A node that has left has one copy. Removing or losing that steward loses what was not exported, and the export names it.
- A steward has no key, so it can't share its room between apps. It drops the oldest files.
- A dropped node stays `silent` until somebody removes it, although its copy has been read.
- A permanent node that is removed hands nothing over.
- Not measured: the cost to a steward's own syncs, which is four small ones a second for each node that it serves.
