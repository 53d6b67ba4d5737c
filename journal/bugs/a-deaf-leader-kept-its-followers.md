# A deaf leader kept its followers

**Seen** in [the rig](../noise-and-queues.md#what-is-left). `deaf-leader.toml` had 997 and 1,919 late requests, where an earlier build had 5 and 65.

**It was no regression.** I suspected the reads' later third attempt. But on the same three seeds, in turn, the earlier build did as badly. The 5 and the 65 were luck.

| Late requests | Seed 101 | 102 | 103 |
|---|---|---|---|
| a0ce5748 | 32 | 243 | 932 |
| 258fb042 | 224 | 200 | 26 |
| Mended | 1 | 7 | 9 |

**Cause.** A leader that heard nobody sent heartbeats for a second before it stood down, and the others stayed loyal. With the election, reads and logins stalled for 1.6 s or more.
That is at the edge of a read's 2 s, so small differences decided hundreds of requests. The stall's end also filled the network. And by arithmetic its new clients alone had 24 late derives, which no client's rule could save.

| Option | Verdict |
|---|---|
| Tune how held answers leave | It can't get under those 24 |
| Stand down after 300 ms | Each false alarm costs an election |
| Tell a successor to take over | The same, since that skips the pre-vote |
| **Hold back heartbeats after 300 ms, and stand down after 1 s as before** | Chosen. Pongs still come without heartbeats, so a false alarm ends by itself |

The price: a leader that is deaf for about 0.5 to 1 s is now replaced, as a mute one is. No promise rests on these times.
`a_deaf_leader_is_soon_replaced_unless_it_hears_again` demands a new term within 0.9 s, and none after a deafness of 0.35 s.
