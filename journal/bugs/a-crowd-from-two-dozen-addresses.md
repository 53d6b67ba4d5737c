# A crowd from two dozen addresses passed the filter

## How it showed
[Three real nodes](../what-fills-the-tunnel.md) did far worse under a crowd than any model of them. I had blamed the pacing, the hosts and the load's lag.
The counters of an old run had the answer: in a jam, a node accepted 1,300 to 3,200 connections a second, where its rule allows 200.

## Cause
The [filter](../the-servers-links-come-first.md#pacing-new-connections) limited only the *floods*, if it knew any: the addresses with four or more of the last 256 callers. All others came in freely.
With 24 like addresses, one soon has under four by chance. It then comes in unlimited, fills the list, and pushes the other 23 off it. So they take turns at being exempt.

The tests had three addresses, or a new one for each caller. So does the lab on one machine. Clients behind a few dozen hosts' or gateways' addresses are the usual case.

## Options
| | |
|---|---|
| No exemption | One address's flood would keep everyone out |
| Remember floods for longer | Tried when the filter was built: a modest address stays on the list |
| End the exemption when the others come too fast | It would swing between all and none, as the first filter did. Not built |
| **The others have places of their own, which only they use up** | Kept. Whatever the list says, at most twice the pace comes in |

## Results
`a_crowd_is_paced_from_any_number_of_addresses` has 200 callers a tick. These came in, where a short node wants one:

| Addresses | 1 to 8 | 16 | 24 | 40 | 64 | 100 | 1,000 |
|---|---|---|---|---|---|---|---|
| Before | 1 | 90 | 100 | 108 | 124 | 120 | 1 |
| After | 1 | 1.3 | 1.4 | 1.2 | 1.1 | 1.1 | 1 |

On real machines, this change alone, one run of each in turn on the same hosts. They were half as quick as the last ones, so 40,000 clients were already too many.

| | 704daf46 | Mended |
|---|---|---|
| Derives on time a second, with 40,000 clients | 64,300 | 86,100 |
| With 100,000 | 6,200 | 83,400 |
| On time 2 to 10 s after their rate fell; in the next 20 s | 13%; 60% | 51%; 62% |
| First requests on time a second, of 3,000 new clients; of 15,000 | 2,000; 350 | 2,510; 3,710 |
| Derives on time 2 to 10 s after those | 48% | 92% |

**The cost** is the rule's own: past the capacity, those that are in come first. With 40,000 clients, 27% of new clients' first requests were on time, where 90% had been.
The recovery says little, since the renewals of 100,000 clients would alone take over half of those tunnels.
