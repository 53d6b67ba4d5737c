# A recipe that stays near

## The problem
Through a rolling restart, 2% of the requests of clients that followed the manual's recipe were late. Any failure sent them abroad, where they had no lease. And a silent home cost 1 s, and again every 11 s, since real requests tested it.

## What was tried
All on `recipe-rolling.toml`, with 27,884 requests. In one region a quorum check there takes about 220 ms.

| Recipe | Late, by run | What the late ones were |
|---|---|---|
| 0.4.0's | 493, 587, 495 | |
| A neighbour first; a derive is hedged after 30 ms | 1,230, 6, 354 | In the bad runs they began at once, with the load lagging. Some later ones took over 1 s |
| And no hedge if the node has shown life; two dials at most; silent nodes are probed | 892, 10 | 890 in the first two seconds; then some at 250 to 258 ms |
| And the standby is dialled at a random time in 5 s; 15 ms; a connection for derives | 4, 0, 0 | One at the killing of two replicas, and three at 255 to 270 ms |

The first and last rows ran alternately on 6 cores, the first as a release build and the last as a development build. The second ran on another machine. The changes within a row were not timed apart.

**The first version was worse than the old recipe in one run of three.** A derive without a lease always outlasts the hedge's wait. So a starting fleet hedged every first derive, just as it dialled its standbys. The load's one thread fell behind,
which made more derives look late. Hence the rule that a handshake is a sign of life, the cap on dials, the budget, and the spread.

**Moving a silent node to the end was not enough** (inferred from waits of 1.15 s). A rolling restart moves every other node there too, until the silent one is home again.

**15 ms** is what a derive's 250 leave after a quorum check of 220 and a nearby handshake. A leased derive takes about 1 ms.

## `Link`
A node already pings two peers in each region, so it notes those round trips and sorts by them. Nothing new is sent. A first ping includes a handshake, so the order can be wrong until the next, 20 s later.
`Link` does not name a neighbour, since clients of the old recipe take its quickest node as their standby, and would lose their way out of a cut.

## Simple clients
The lab's simple client is unchanged, so that its figures stay comparable: through `plain-cut.toml` 755 and 760 requests were late with 0.4.0, and 781, 771 and 756 now. A third run of 0.4.0 is left out, since its host took the cores away.
A new kind, the steady client, had 293, 298 and 352 before `Link` was ordered, and 270 in one run after. That is 3.4 for each cut-off client. Most of the gain is the client's, not Kedge's.

## HAProxy
Through the rolling restart 461 and 455 were late with 0.4.0's file, and 384, 399 and 387 with one that lets a stopping node finish. Through the cut it made no difference: 288 and 289 against 315, 286 and 283.
The lab's proxies do not delay a TCP handshake, which flatters these. `regions.py` does, but could not carry out the partition.

## Not done
Python takes all the nodes that it is given as nearby, though a login's list may span regions, and keeps no connection for derives alone.
