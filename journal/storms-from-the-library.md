# Storms from the library

## Handshakes after a stall

The lab's plain client once [fell into a storm of handshakes](hostile-hosts.md#the-loads-own-collapse). To see whether the library
can, I stopped processes under a load of library clients on one thread, with 9 nodes, all on 4 cores.

| Stopped | Clients | Version | Derives late afterwards, for |
|---|---|---|---|
| The clients, 3 s | 3,000 | Before | 2 s |
| The clients, 9 s | 3,000 | Before | 7 s |
| Every node, 3 s | 3,000 | Before | 14 s |
| The same | 3,000 | After | 9 s |
| The same | 2,000 | Before | 8 s |
| The same | 2,000 | After | 2 s |
| Every node, 9 s | 3,000 | Before | Over 18 s, until the run ended |

I expected the clients' own stall to do it, and it does not: a client reads its replies before it looks at its timers, so it
made no new connections. A stall of the nodes did. A request that had tried every link dialled more, and at five the client
closed an old link every 400 ms to make room. When the nodes woke, it had handshakes to finish and nothing else.

Now it closes a link for room only when no dial is pending. The price is that a client whose five nodes have all vanished
without a reset tries a sixth after 3 or 4 s, instead of within a second or two. A stall still costs each client two
handshakes, and one that outlasts the 3 s of silence still costs the old links. The 9 s stall was not run again.

## A crowd of plain clients

`storms.rs` has 1,500 plain clients redial a node, slowed tenfold, whenever 300 ms pass. The node needed no change. In one
run the crowd timed out 10,915 times and only about 200 handshakes ended, so newcomers get almost nothing in such a storm. The
connections from before it were kept and answered, and a new client had its answer 1 s after it.

## P-384

Nothing in Kedge has a P-384 key. It was rustls: with its default groups, a client sends a P-384 key share beside the hybrid one,
and the node never picks it. That was about 2% of the load's profile in a storm. The library now offers only the hybrid exchange.
The lab's plain client keeps the defaults, as a user's would.

## Writes past saturation

A caller that retries `Overloaded` at once made two more refusals each time, and a flood cut useful writes to 71% of their peak.
A pause alone can't mend that: 61,000 callers that each wait 100 ms still make 600,000 requests a second. So after a refusal the client
limits its writes in flight, and refuses the excess itself. [One admission](one-admission-for-writes.md) later replaced that limit (8f2e4b9).

Four cores could not show the gain, since the callers' own loops took the servers' time. With the first rule for the limit, two runs each:

| 240 clients with 256 callers each | Writes a second | For each CPU-second of the servers |
|---|---|---|
| Before | 40,700 and 37,400 | 15,300 and 14,600 |
| After | 42,500 and 34,300 | 18,600 and 16,500 |

That rule raised the limit by one for each round trip, down to a floor of one. On 32 quiet cores it kept the rate, but was unfair:
a client refused in the first burst never caught up. Three runs of `put_flood` each, against 92,000 to 102,000 for `put_4k`:

| Rule | Thousands of writes a second | The slowest client, over the mean |
|---|---|---|
| The first | 79, 86, 88 | 0.01 to 0.03 |
| With a share for each instance at the node | 83, 82, 84 | 0.12 to 0.32 |
| Also a floor of 32, and a rise of a quarter with each success | 89, 82, 82 | 0.58 to 0.68 |

The last was kept, except that the floor holds only after a write that got in, so that a cluster which takes nothing is hardly asked.

## A retry budget, and silence that is nobody's fault

Each request could have four attempts open, and was retried after a refusal every 20 to 320 ms on every link. So a stall of all nodes
left four times the backlog, just when they woke.

The usual budget, a share of successful requests, does not fit a fleet whose clients make three requests a second: a fail-over must
hedge *every* request for a moment. So an extra attempt that wins earns four more. A fail-over then grows its own allowance in a few round
trips, and a stall, in which nothing wins, gets 8 to 16 extra attempts and then four a second. With 2,000 calls refused for a second, the
nodes saw under 2,200 requests.

A request that has begun its search may overdraw. Without that, a burst spends all 8 on a spare that died with the first node, and none
reaches the next region.

The 3 s after which a silent node was replaced also applied when all were silent, so a longer stall cost every client all its links.
Now silence counts against a node only once another has been answering for a second, or after 12 s.

A frozen region showed the same storm from the other side. Its clients were well served abroad, but each kept two or more dials hanging at
home, since every node there was a new candidate. At the thaw they all ended at once: with 1,200 clients on one thread, the load itself
fell 190 ms behind, and 1,080 derives were late. Now a client whose dials hang makes one at a time, up to 16 s apart. It may so stay abroad
that much longer, where it is slower but on time.

## What 60 machines showed

| Seen | Cause, by reading the code against the records | Change |
|---|---|---|
| With a region cut off, 423 derives and some writes got no answer, though other regions served | A request may have four attempts open, and a client with four links at home spent them all there | After two open attempts in a region, or one for what waits on the registry, the next goes abroad |
| 11 s into that cut, 14,400 derives were late | Every client dialled a stand-in within the same 2 s | The stand-in is spread over 8 s |
| With 34 of 60 nodes rolled back, clients sat in the farthest region for all 40 s | A node that refuses was never given up, since it answers | A stand-in or refuge that refuses is passed over |
| After a full restart, derives were late for 5.4 s after the nodes served | Nodes refuse while they open their stores, and each client dialled five, and then swapped them | With a lapsed lease: three links, and swaps that back off |
| After a stall of 3 s, nodes served in 0.2 s but derives stayed late for 2 s | The two dials that each client had begun in the stall all ended at once | The first old request that is answered calls off the dials that hung |
| A region froze 27 s after a stall of every node, and 1,110 derives took about 400 ms | A spare is timed only by pings, so it still remembered the stall: 170 ms at each of two nodes, and then the trip abroad | A near node gets 40 ms at most. The retry budget now bounds what that can cost a busy cluster. |
| Six nodes with room for 99,000 connections met 40,000 clients that each wanted three: 10.6% on time with no fault | A full node shook hands and closed, and each client dialled for its spare without end | A node keeps its last fifth for dials that a request waits for, and a client whose spare is turned away waits 40 s |

The last change did not save the six nodes: on 993770e they were 4.1% on time. I had read the refusals as the cause, and they were only
part of it. One node finished 75,000 handshakes and saw 104,000 more fail, and its machine was at 3.1 cores before the first request was
late. So the collapse seems to feed itself through the dials of requests that are merely late, which that change lets through. What is untried:
putting those dials under the retry budget, and refusing a connection before its handshake. With 20,000 clients at the same rates the six nodes hold.

The changes in this table were made together and measured on whole runs, so no single one has a figure of its own. Late derives with the
leader's region cut off went from 9,012 to 26 in one later run, and were 627 in another, on other hosts.
