# A client with four silent links looked no further

**Found by** a model tester who traced the failing seeds and pauses in the project's own records.

**How it showed.** When UDP was blocked after some packet loss, a client paused for up to 75 s. When five of six nodes vanished in silence, some
clients took as long to find the last. That test's bound had been raised from 25 to 70 s, and it still passed on only 5 of 12 seeds.

**Cause.** One for both. Only a request that had tried *every* link doubted UDP or dialled another node. But a request stops at four open
attempts, or when the retry budget is spent. With four links none ever got there, until the links were forgotten.

**Fix.**
- Any request doubts UDP once every link rests and none has been heard since it was sent.
- The renewal of a lease that has lapsed is not held to four attempts.

**What failed on the way.** Those two alone failed the test of five times too many clients. To a client, a node that ignores its session looks just like
one that has vanished, and the bug had been hiding those clients' dials. So:
- A dial that was made in a silence is called off when a link serves again. Handshakes at the end of the overload fell from 281 to 93.
- A link gets one dial for a doubt. This changed nothing that could be measured.
- Once every node has been tried and all sessions are silent, the client makes one dial at a time. This ended the last excess of late requests.
- Giving such dials the rank of a client's only link changed nothing, and came out.

That test passes narrowly: 99.93% are on time a second after the overload, against a bound of 99.9%.

**Cost.** More dials from ignored clients in a long overload, within the dial budget.

**Tests.** In the simulator's fleet: `a_client_leaves_blocked_udp_within_two_seconds_even_after_losses`, whose longest pause of 800 fell from 75.8 to 1.98 s, and
`clients_whose_nodes_all_vanish_without_a_word_find_the_last`, which has its bound of 25 s back, on 12 seeds.
