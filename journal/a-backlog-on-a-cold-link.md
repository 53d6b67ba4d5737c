# A backlog on a cold link

## Problem
While the sequencer is replaced, writes gather at their nodes. Then they must all cross an ocean, on links that have carried only pings. At an MTU of 1,500 such a link sends 14 KB in its first round trip, and twice as much in each further one. Half a megabyte takes six.

`late/backlog-after-a-takeover.toml` shows it: 1 MB of writes a second, and 140 ms between the two regions that are left. The floor for the slowest writes is 700 ms when the leader's region dies: one round trip in flight, pre-vote, vote, commit and block. For the sequencer alone it is 420.

Three kinds of link are cold: from the sequencer to a far region's relay, from there back with that region's forwards, and from the registry's leader to its followers.

## What Linux does
| We assumed | Its source |
|---|---|
| A link can be warmed once | No. `tcp_cwnd_restart` halves the window for each idle time-out. Pings don't help: `tcp_cwnd_application_limited` moves it halfway to what was used |
| BBR keeps its window | Yes, both rules skip it. But an unprivileged process can't count on choosing it, and [it stalls reads](running-at-scale.md#bbr) |
| The receiver's window is no limit | It starts near 64 KB, and `tcp_grow_window` opens it only as data comes. So a larger first congestion window would not do alone |

## Options
| Option | |
|---|---|
| Keep some links warm with padding | Argued. They must carry half a backlog in each time-out, always: about four times the writes' own traffic between regions. And the next sequencer must be known |
| Pad from the moment that blocks stop | Argued. A killed sequencer's pause is under two round trips, which gains a factor of four, where 30 are needed |
| Spread a block over the neighbours' open links | Argued. It needs new messages, gains little on few nodes, and nothing for the registry |
| Keep many connections open on likely links | Argued. It saves one more round trip, for sockets that an idle cluster keeps, and a rule for which links |
| **Copy the backlog to new connections** | Chosen |

## Side connections
The sender opens up to 64 plain TCP connections to the peer's port, and deals the link's TLS stream out to them in pieces of 4 KiB. They take one round trip to open, and then hold 900 KB together. The link's own connection still carries every byte, which also warms it, and the receiver takes each byte from whichever has it first.

So nothing depends on them. TLS checks the merged stream as ever, and a server of 0.7.0 just closes them. They name their link by a token from its TLS session, and only a known peer's are taken. Whoever overhears the token can break that link, which he could before.

They are used only in the first seconds after a calm term, towards another region, for what the link's window can't hold. That window is guessed from what was written, since reading the kernel's takes unsafe code. **An idle cluster pays nothing:** no packet, socket or timer. A takeover costs each such link a second copy of nine round trips' traffic, 4 MiB at most, once in 3 s.

## What else stood in the way
- **A term's first news waited behind its first block.** Far nodes wait for it before they send their forwards up the tree. After 150 ms they gave up, and each used a new link of its own, which took three round trips. The news now goes first, without a block.
- **A killed sequencer kept its term for 450 ms,** since its last anchors commit for a round trip, and restarted the timer. Now the term ends 100 ms after its link to a leader in its own region has closed. A live sequencer dials again at once. The old rule stays while the cluster is swamped, after a failed term, and at a leader whose own links keep breaking. A slow sequencer closes no link, so nothing changes for it.

## Figures
The writes' p99 in ms, over the two seconds after each fault. Development builds on seven cores, one run of each.

| | Leader's region killed | Sequencer killed |
|---|---|---|
| Before | 1,566 | 1,610 |
| Side connections, and the term's quicker end | 1,402 and 1,109 | 967 and 1,039 |
| And the news first, and all beyond the first window copied | 935 | 728 |

Then one build took turns with all three changes off and on, on other seeds, while the rest of the machine was overloaded. The last row has 9 nodes, and 1,000 writes a second of about 1 KB.

| Off; on | Leader's region killed | Sequencer killed |
|---|---|---|
| Seed 21 | 1,629; 1,115 | 1,876; 860 |
| Seed 22 | 1,841; 953 | 1,827; 698 |
| Seed 23, with the mends below | 1,742; 1,068 | 1,998; 691 |
| Another size | 1,765; 908 | Over 2,000; 704 |

So the targets of 1,050 and 840 were met in most runs, and not in three in a row. There was no time to run each change alone, nor the workloads in `grey/` or `write-saturation.toml`.

## What a tester found
- **A leader that refused its region's nodes ended one working sequencer's term after another,** since it never forgot a closed link. Now a link counts only if it closed in this term, within 300 ms, and no report has come since. `a_link_that_closed_before_a_term_began_does_not_end_it` shows it. The first such term may still end.
- **Copies swamped a link of 28 Mbit/s that was half full,** in 3 of 7 runs. The side connections had all opened before their own queue showed, and each term that failed copied again. Now one more is dialled in each round trip, and copying stops once that takes twice as long as it should. Nothing is copied after a term of under 5 s. `copying_stops_once_the_way_has_a_queue` shows the first. The tester's script then had no late request in 1 of 1 runs, which is too few to be sure.

**Not settled:** nodes whose network passes 16,000 packets a second, with a queue of 300. There a takeover can leave most writes late for many seconds, with or without these changes: 148 and 2,058 late without, and 2,436 and 2,109 with, the last after the mends. The copies leave in one burst, which so short a queue drops, and no dial shows that. Pacing them is the next thing to try.

## Wrong guesses
- **Any far link with a burst may use them.** The first form judged distance by the handshake's time. In a full network every link looked far, and all of them opened side connections: loading the secrets took 50 s in place of 6. Now the protocol names the links and the moment, and a side connection that opens twice as slowly as the link's round trip sends nothing.
- **The rig could carry this workload.** At an MTU of 1,500 its one switch thread was full at 70,000 packets a second, and the calm load took 50,000. It now has up to four.
- **What leaves in the link's second round trip is as quick as a copy.** In the trace it came 70 ms later, probably because it is paced. Now all beyond the first window is copied.

## What stands in the way
One round trip for opening the side connections, twice in the two directions, which partly overlap.

**A silent death misses the target of 840 ms.** The leader waits 700 ms, since it can't tell a dead sequencer from one that stalls. With the commit of its last anchors, of the new term and of the first block, and one round trip in flight, that makes a floor of 1,260 ms. One run of `late/backlog-after-silence.toml` had a p99 of 1,030 ms for the region, and 1,937 for the sequencer, whose own clients were the slowest. Most of the others' oldest writes took 1,570. In the trace the term ended after 851 ms, and the far region had the whole backlog 240 ms after the next began. Any shorter wait replaces a sequencer that today only stalls.

A neighbour's kernel could tell a dead machine from a busy process, by whether it still accepts a connection. By arithmetic that gives about 1,000 ms, for a new message, and nothing for a frozen process. It was not built.
