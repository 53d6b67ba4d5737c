# First keys while a region is down

**The target** was no first key over 250 ms in `late/new-clients-region-down.toml`. It is missed: about a fifth of those are left. A first key has 2 s, so it is not late itself, but a derive that is made just behind it is.

All runs are of development builds on seven cores, with each region killed in turn. The figures count the lost region's own new clients.

| Lost | Clients | Floor, ms | Before: over 250 ms | After |
|---|---|---|---|---|
| us-east | With a certificate | 145 | 34 of 249, 24 of 264, 52 of 280 | 6, 5, 11 |
| us-west | The same | 205 | 156 of 287 | 101 with the race, and 56 with the next seeds vouched for |
| eu-west | The same | 220 | 165 of 304 | 122, and then 58 |
| us-east | That log in | 270 | All, with a median of 297 ms. The longest took 1,772 | All, 296. The longest took 369 |
| us-west | The same | 210 | | 4 of 308, median 236 |
| eu-west | The same | 225 | | 269 of 322, median 252 |

The first row has three seeds, and its last pair has half as many clients again. The others are one run each. The last two have only the first change.

## What each change gains
| Change | Gain |
|---|---|
| [Keep a request right behind its finish](bugs/a-request-right-behind-its-finish.md) | All of the first row, and its p90 from 250 to 188 ms. Nothing where the welcome comes long before the beacon's word |
| Once a seed has failed, dial the next three 10 ms apart, and not 80 and 160 | Late derives of 20,000 fell from 23 to 11 without us-west, and from 29 to 11 without eu-west. It costs up to two more handshakes, and none if the next seed is at home |
| Ask the beacon about seeds that are yet to be dialled | With the race alone, a far seed was vouched for 10 ms before the nearer one, and got the derive. Without us-west, late derives fell from 11 to 7 |
| [Send a login to a replica that stands](bugs/a-login-went-to-a-dead-replica.md) | The longest login elsewhere fell from 1,173 to 613 ms, and late derives from 66 to 43 |

## What stands in the way
| Who is still slow | Why |
|---|---|
| us-east's clients that start 1.0 to 1.45 s after its loss: 285 to 320 ms. In the two runs that I listed, they are all that is left after the loss | That is when the leader demotes the dead voters and takes their slots off duty. No replica takes a stand meanwhile, so the client waits for its lease, which is 270 ms at best. This rests on the timing and the code, since those commits are not logged. A stand across a change of voters looks safe, but the shift is under a † rule, and I did not weaken that for requests that are not late |
| 6 to 9 in each other region, during the election: 260 to 270 ms | They ask the beacon after 110 ms, and it takes 140. Asking at once would put every new client on the replicas |
| Those whose seeds abroad are all in the farthest region: one in five in the lab | The beacon's directions take a trip, so 270 ms is their floor |
| Logins without us-east | [Two trips and a round](a-login-in-an-opening.md) are 270 ms |
| Logins without eu-west | 27 ms above the floor, of which 10 are the wait for a node at home. The rest is not traced, and a release build was not timed |

A region that is frozen refuses nothing, so its clients with certificates still wait 80 ms for their first seed. That was not measured. Logins tap their seeds, and those clients could too.
