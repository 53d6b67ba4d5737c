# A client that lagged took its region for lost

**Seen** [at full size](../where-the-time-goes.md#the-second-table): b9609f17 had 95.9% on time, where a0ce5748 had 98.9%. Its hosts were worse too, so nobody knew whether the build was.

## Hosts or build
| Evidence from those runs | Says |
|---|---|
| The lab's own thread on each key node, whose work is fixed, ran 15 to 20% longer | The hosts explain about half of the client threads' 40% |
| The load sent fewer packets, and got about as many | Settled clients had not got worse |
| At 1,000 logins a second, the replicas' `background` threads ran 3.5 times as long | Probably most logins asked the beacons, which only a lost region should cause |
| 1.79 million certificates, against 1.27 | [A second bug](certificates-for-nobody.md) |

Then 6,000 clients logged in on six cores, 3,072 at a time from 24 processes, which starves both ends. That is `regions/cut.toml` with 6 nodes, and a toll without a limit. Each figure is one run, and ends 5 s after the last first key.

| For each client | a0ce5748 | 258fb042 | Mended, a draft | Mended, 7311b48b |
|---|---|---|---|---|
| Certificates | 1.1 | 3.4 | 1.3 | 1.4 |
| Finished handshakes | 4.3 | 7.3 | 4.4 | 5.0 |
| Datagrams and TCP segments | 248 | 377 | 172 | 204 |
| The servers' ms | 11.9 | 12.7 | 6.9 | 7.9 |
| The load's ms | 12.6 | 17.8 | 8.5 | 10.2 |
| Seconds until all had a key | 48 | 42 | 22 | 24 |

The mended builds have the second bug's mend too. The machine has no hardware counters, so instructions were not counted.

## Cause
[A login](../a-login-in-an-opening.md) took 10 ms without an answer for a lost region. It then sent hellos to six nodes, dialled, and had five replicas vouch. Two ordinary things made that silence:

- **Its own lag.** An answer passes through up to four tasks, and a timer through one. The extra work then added to the lag.
- **A real network.** Taps left 2 ms apart, and a third reach home. With a round trip of 6 ms only the first two can be back in time, so by arithmetic 44% of logins hurried. The rig's round trip is 1 ms.

A hello that never finishes is in no metric, which hid most of this.

## The mend
| Change | Its price |
|---|---|
| A login that wakes 10 ms late sends no early hello, and puts off its dials and queries by four times that, once | In a lost region it takes one more trip |
| Taps leave three at a time | Up to two needless taps |
| Hellos follow after 15 ms and TCP after 20, not 10 | 5 ms in a lost region, and 10 where UDP is blocked |
| A second handshake waits three round trips, not one | A far node that hangs is left later |
| A node has 200 ms, not 40, to answer the tap that spares a copy of the plea | A dead one is left 160 ms later |
| The beacons are dropped once a node at home has answered | |

They were not measured one by one. Deleting the hurry was the other option. By arithmetic it saves 4 to 8 of the rig's 14 late requests in a lost region, so it stays.
The test is `a_client_hurries_for_silent_nodes_and_not_for_its_own_lag`.

**Left.** With the draft, that starved crowd still made two handshakes and two dials for each try. Those servers were starved too, which no client can tell from a fault.

## A run that said nothing
I first compared late requests at 14,400 a second on six cores. The three builds had 2,769, 24,190 and, mended, 56,901. The last lagged before its logins rose, with two of its cores unused by servers and load.
So near the machine's limit, late requests measure the machine. Counts for each client told the builds apart.
