# A login's taps and dials called each other off

**Found** by a model that put real clients behind a router of its own, in six cases. One idle agent with a former cluster's profile made 2,800 to 5,500 handshakes in 30 s. Behind a firewall that passes a flow's first three datagrams, no command could log in. With six gone seeds and the nodes' UDP blocked, none could either. Release 0.6.0 passed them all.

**Cause.** A node had no state. It was in up to three queues, and each answer to a tap moved the losers back and refunded their credit. So a node that needed a stream lost its dial to the next node's tap, and was tapped again for free. One account paid for taps, dials and handshakes alike, so gone seeds used up what the beacon's nodes needed.

## The fix
A *way* is one node by one means, an opening or a stream. It has one stage, which only moves forward within a try. Nothing is called off: a way that loses just waits. The rules are in `notary/race`, which does no I/O.

| Rule | Without it |
|---|---|
| Handshakes spend credit, openings and streams each their own, and no node's answer refunds any | The storm |
| A failed opening gives streams a head start, and from the second late one they get every other turn | Openings that all fail at their end take every turn |
| A first try taps and dials up to 32 seeds: nine at once, and the rest slowly. Later tries only probe the silent ones, in turn | Nine gone seeds cost seconds |
| The beacon's nodes go first, also if they are seeds | They wait behind the dead |
| A way that has failed waits 280 ms for each failure, up to four, and its plea holds up no way that has failed less | Near nodes that swallow pleas starve a far one |

Renewals now keep their errand from one try to the next, as logins did.

**Wrong guesses.** I first counted every handshake without a ruling against its way. The model then found a late but sound node that never got in: it shook hands in each try, waited behind another node's plea, and was blamed as much as that node. So only an unanswered handshake or plea counts.
A long plea is not sent straight to a stream. Its opening fails at once, which costs one handshake and needs no rule.

## What a tester found in it
A model tried the first version on real processes, and found three networks that my model lacked.

| Seen | Cause | Mend |
|---|---|---|
| Behind a TCP balancer, one connection to a dead node failed the command. It had taken 4.6 s before | An address was one way, but a balancer leads to another node each time | With no other dial left, a try dials seeds three more times. It takes 0.3 s |
| With the nodes' UDP blocked, agents were out for 21 to 74 s after an outage, as with 0.7.0 | Dials backed off to 30 s once a replica had answered, as if taps would show the nodes' return | They do so only once a tap has shown a full network. Otherwise they are 6 s apart, and six agents took 2 to 16 s |
| A cut flow cost 3.7 s if the other seeds were abroad | Streams' head start was the near node's round trips, and a far node was dialled | The node whose finish was lost is dialled first, and the head start covers whichever is |

So a crowd that hears no tap at all now dials every 6 s, where it backed off to 30 s. That was not measured with a crowd.

## Times, in the model
| Network | In within |
|---|---|
| UDP to the nodes is silent, or is rejected | 30 ms, 15 ms |
| Taps pass, and datagrams of full size don't. It took 1.6 s | 125 ms |
| The finish is lost | 1.05 s |
| One way among 30 gone seeds, or among 9 and the beacon's 6 | The first try |
| Any two nodes, or eight that fail alike and one far way | 30 s |
| Up to 15 nodes that each fail in their own way, 87,500 mixes | 5 s for 92%, a minute for all but 17, and 201 s at most |

## What it costs
- A login that hears nobody taps and dials all of its 9 seeds and the beacon's 6 in its first try. It may then dial three again. It used to stop at about 9 taps and 5 dials. That adds packets to a crowd's first try in a full network, and was not measured on the rig.
- A lost finish still costs 1 s, where 0.6.0 has no finish. The client can't tell it from a slow registry, and [copies of pleas](../a-login-in-an-opening.md#copies-of-a-plea) swamp that.
- A node that itself says "full" or "no time" is not tried by its other way in that try.

**Tests.** `notary/race/tests.rs` in the client. The real agent now makes 28 handshakes in those 30 s.
