# A login in an opening

## Problem
When a region was lost, nearly all that was still late were its new clients' first keys. A login abroad took TCP's trip, TLS's, one for the petition key, the plea's with a quorum's round, and one for the key: about 400 ms, against 250.
Frozen nodes at home added 50 ms each, since their kernels take connections. At full size that was 4,500 to 6,500 late requests a fault, against a budget of 1,450.

## What each trip became
| Step | Before | Now |
|---|---|---|
| Choosing a node | TCP's race, 8 ms apart | Taps, 2 ms apart. If none at home has answered in 10 ms, hellos go to all, so choosing costs no trip |
| The petition key | A trip | It comes with the welcome, as TLS's early server data. It is signed, and no secret |
| The plea | A trip and a round | The same, in the finish |
| Showing the certificate | A trip, with the first request | None. The finish has the new key's signature over TLS's exporter, and the registry's minute gives the node the certificate |
| The first request | After the ruling | As soon as a quorum's beacons list the node. The node keeps four datagrams until it has the ruling |

So the driver now starts before the login has passed. It has no certificate to dial with, and the login hands it each opening that carries a plea.

No rule has changed. The registry judges the token after its round, the node logs the minute before it answers, and then holds the certificate to the same verifier as a handshake's. The signature matters since any node that has carried a plea could repeat it in an opening of its own.
At format 6 the minute has no certificate. The node says goodbye after the ruling, and the client opens again, which is still one trip fewer than before.

## Options that were not built
| Option | First key with us-west, us-east or eu-west lost, by arithmetic | Why not |
|---|---|---|
| As built | 220, 280, 235 ms | |
| The plea beside the hello | 215, 215, 230 | The token would lose its hybrid, forward-secret wrapping |
| Only a hash of the plea beside the hello, to start the round | The same | The registry would keep rounds for pleas that have not come, and a forged hello would cost it one. It needs a model and a review |
| A provisional certificate, without a round | 215, 155, 230 | It lets in a token that has just ended, unless it ends with that token. The beacons' quorum takes 140 ms anyway |
| The petition key in the profile | No gain now | 0.6.0 refuses a profile with an unknown field |
| Hellos in place of taps | No gain | A profile's seeds are shuffled, so two of three logins would make a far node sign for nothing |

**With us-east lost, new clients stay late.** Their nearest node is 65 ms away, and its quorum 140, so two trips and a round are 270 ms. Only a round that starts with the hello can mend that.

## Copies of a plea
A plea that had no ruling after 200 ms went to a second node. At full size there were 1.75 certificates for each login, and the copies helped to swamp one replica.
A copy can't make that derive on time any more, so it pays only if the first node has failed. The client now taps that node every 200 ms, and goes on if it is silent or cut off, or after a second.

A node's word that it is cut off is a hint, which anyone can forge. So if all say that, the client asks the first all the same, and gets its error inside TLS.

## Results
`testing/workloads/regions`, on six cores, with one run for each figure. "Before" is a release build of the crowd's rules without openings, and the others are development builds from several stages of this work. The budget is 14 late requests.

| | Before | With openings | What is still late |
|---|---|---|---|
| us-west killed | 19, of which 17 were new clients' | 2, 0 | One settled client as it began, and one new one after it |
| us-west cut off | Spoiled by the load's lag; earlier 20 | 2 | Settled clients, as it began |
| us-west frozen | Earlier 39, 160 | 4, 8 | The same, and four new clients in all |
| us-east cut off | Earlier 72 | 23, 25 | 22 and 22 are new clients' derives. Of those 7 and 13 came as the cut began, and most others while a login in us-east passed 250 ms |
| Two regions return: seconds until 99% are on time | 9 | 7, 7, with the load 0.7 to 0.8 s behind | The servers' start, and then a full network. The target is 3 after they serve |
| The surge: derives on time during it | Earlier 99.8% and 78% of all | 78%, 77% | The target is 80%. Not traced |
| The crowd: on time from 3 to 23 s after | 65% | 92% | The queue drains for 4 s, and the last logins come at their next tap. The target is 99% |

### The crowd
A new client can't tell a full network from a lost region. So its first try hurries and dials, which is about 70 packets where 15 would do.

| Step | On time |
|---|---|
| As first built, with up to eight dials. The node's kernel repeats its answer to each, since the client's reset is in the queue | 83%, 84% |
| Three dials, once a replica has answered | 88% |
| Taps go on every 2 to 4 s, and only dials back off | **0%.** A tap that was answered after 4 s sent a hello into the queue, too late to finish, and the queue never drained |
| A node in a jam answers 15 of 16 taps with "full" | 92%. A second run, with the load 2 s behind, had 62% |
