# Behind random cuts, writes waited longer than the tests admitted

**Found by** a model tester, who saw that the simulator's *tatters* had been given twice the bound of every other cut, and replayed seeds 1042 and 2237.

**How it showed.** Each node outside the barest majority lost half its links, the sequencer among them. With 60 nodes, a write waited over 1.5 s in about a third of 100 runs, and up to 2.3 s in others. In seed 1042 a node lagged for 5 s and refused.

**Causes, and fixes.**
- The registry ended a term early only if the sequencer was outside the connected majority. One link keeps it inside, while its tree reaches a tenth of the nodes, so the term ran until it was "slow", at 1.4 s. A node with half as many answers as the best linked now counts as outside, also when the next sequencer is chosen.
- That alone mended 6 of 19 slow runs. A sequencer reported each ack as a link, so that a queue of blocks would not pass for a cut, and a few acks made it look well linked. It now does so only if it has lately sent enough to have a queue.
- A node chose its six contacts when it started, and again only after 20 s. After a crowd had joined, all had the same few, and the registry saw no majority for 0.8 s. It now chooses again when the cluster has grown by half.
- Each unanswered question for missing blocks doubled the wait for the next, up to 2.8 s, and a silent parent was asked again. For a short gap the first five now keep their pace, and go to other peers.

| Slowest write over 1.5 s, with 60 nodes | Runs of 60 | Slowest |
|---|---|---|
| Before | 19 | 2.27 s |
| The first and the last fix | 13 | 2.27 s |
| All four | 2 | 1.51 s |

**What is left.** With 9 nodes, 7 runs of 44 took 1.5 to 1.84 s. In most, the sequencer limps on through fosters for half a second or more, and is replaced only then. In one, the term moved back to the leader's region after 10 s, to a node whose cuts had not shown.
So tatters keep a bound of their own for writes, but it is now the 2 s of an answer on time, and not 3 s. Reads have the same bound as everywhere.

A later sweep of 200 such runs with 9 nodes had no refusal, and no write over 1.84 s. So these waits are long for a cut, and still on time.

**Seed 2237 had another cause,** which a replay on its own commit showed. A node refused for 76 ms, in a half that was connected. One far contact answered it. A stuck node whose contacts all answer swaps one for another, and it swapped that one. With no far answer among its contacts, it took its region for cut off at once.
That answer now counts for its usual 700 ms, in which the node pings twelve others. The first guess, that all nodes had the same few contacts, was wrong. Every change moves a seed's run, and 85 runs of its shape had passed without this fix. On its own commit the seed passes with it.

**Cost.** No new format. A stuck sequencer with few answers is replaced after about 0.6 s, also where the cause is its own CPU. A short gap can cost five more answers.

**Test.** `a_connected_majority_of_…_nodes_goes_on` and a known issue beside them in the simulator's `cuts.rs`, and `questions_for_a_few_blocks…` and `a_node_that_swaps_its_only_far_contact…` in `node/tests/rules/unheard.rs`.
