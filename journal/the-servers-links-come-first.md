# The servers' links come first

## Problem
Under [a toll](a-toll-for-each-packet.md), overload looked like a cut. The nodes spent a third of their core on late answers and on turning callers away. The cards overflowed, the
links lost packets with everyone else's, terms ended, and after 8 s without an anchor every node stopped serving.

## Results
Release 0.4.0's clients, so only the servers changed. Each row adds to the last. The machine was shared, and commas separate runs. A single run ranks nothing finely.

| Three times the clients | Terms ended | Nodes stopped | On time, whole run |
|---|---|---|---|
| Before | 4, 6 | 3, 3 | 1%, 1% |
| The kernel ignores all SYNs, or none (6cc91759) | 6 | 3 | 1% |
| It ignores a share of them | 5 | 3 | 2% |
| Client threads at niceness 10 (not kept) | 2 | 0 | 7% |
| At 5, with longer waits for a swamped sequencer | 1 | 0 | 10% |
| One excuse in place of those waits, and links that resend without doubling | 0, 0, 0 | 0, 0, 0 | 14%, 7%, 14% |

In the last three runs all were on time 4 s after the load fell. In two of them the load itself was over a second late at times, which flatters the nodes.
The changes within each of the last two rows were not measured apart.

| 1,000 new clients a second, where 200 is the capacity | First requests on time, a second | Terms ended | Nodes stopped |
|---|---|---|---|
| Before | 0, 0 | 5, 5 | 3, 3 |
| All SYNs or none | 15 to 45 | 2 | 0 |
| A share | 200 to 250 | 0 | 0 |
| And niceness 10 | 0 to 115 | 0 | 0 |
| As kept, with the load up to 3 s late itself | 5 to 170 | 0 | 0 |

So niceness may cost new clients something, and the last row needs a quiet machine.

## Pacing new connections
The door picked well among callers, but took in every one, and a refusal costs ten packets. The shortened backlog engaged only when accepting itself fell behind.

| Design | Verdict |
|---|---|
| Stop accepting, with a short backlog | One address's flood would keep everyone out. Not built |
| A filter that shuts when places run out | A caller is seen a round trip after its SYN, 200 ms under load. Each opening let in hundreds |
| **A filter that passes a random share, halved for each 128 places owed** | Kept |

Finding the flooding addresses went wrong twice. Counted among those who came in, a modest address looks as heavy as a flood that is being limited, and a list that only grows then keeps it.
Each caller now stands for the requests that were ignored beside it.

Niceness 10 made new clients' figures worse. My reading is that the starved acceptor counted callers late, so a queue that stands in the kernel now lowers the share too.

## Yielding
Niceness needs no control loop and wastes no time. At five times the clients, 15 was no better than 5. A small value also loses less to a busy neighbour in the same control group.

Not built: shedding by the links' round trips. It would also see a network that is full while cores are idle, which niceness can't. But a path that merely got longer would make a healthy node ignore its clients.

## Terms
Reports already say whether a node ignores sessions or sheds callers, so no format changed. I first lengthened each of the registry's waits. The one for a cut is 100 ms, and four times that still ended a term.
One rule now excuses all four reasons. The price: in a swamped cluster a frozen sequencer is replaced after 3 s, not 0.7, and one that is cut off from its peers after 6 s. A killed one goes as soon as before.

At five times the clients, nodes stopped serving after the losses had nearly ended. I blamed TCP's doubling waits, without a trace to prove it. With linear waits, one run had no node stop, and two terms end.

## The registry
After an outage, each piled-up confirm got the whole view, because the rule for large updates took the size of the revoked clients for the view's. Now a batch answers a node's newest confirm, and those
of its last 16 that carry leases, with one view. Answering only the newest could starve leases whenever two confirms share a batch.

The beacon answered up to 64,000 queries a second. A cap alone does not stop the queries' own toll, so each answer books its client's next turn. My first cap for an outage equalled the rate of turns. The line would then
never have grown, and nobody would have been told to wait. Neither change has been timed.

## What is left
| Load | Result | Bound |
|---|---|---|
| Five times the clients, of 0.4.0 | 2% on time | They send 50,000 to 75,000 packets a second, and the whole core moves about 40,000 |
| Plain clients at three times the requests | 3 to 5 terms end, and 1 to 3 nodes stop, in four runs | 26,000 to 38,000 packets a second come in, of which 17,000 are SYNs that the filter drops only after their toll |

Clients that time out never see a `Retry-After`. Untried: refusing them before they time out, so that they keep their connections.
