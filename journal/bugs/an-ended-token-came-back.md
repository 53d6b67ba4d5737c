# An ended token worked again after a rollback

**Found by** a model, as the tester of Vault's port.

**How it showed.** The replicas' folders were copied, a token revoked itself, and every server was killed at the answer. With the copies put back, the cluster served again, and so did the token: 8 times of 8.

**Cause.** The answer waited for the registry's quorum, and for no key node's disk. So no node could tell that the registry had gone back.

| The answer could wait for | Verdict |
|---|---|
| Most nodes to save the view, as an order does | Four whole views a second at each node, and External Secrets ends a token at every refresh. With a million revoked clients no answer would be in time |
| Nothing, if each cold start ended every token | Safe, but programs that log in again only by the clock would be out for 15 minutes after a power cut |
| An anchor of a block with that epoch, if nodes objected by the epochs of blocks that they have only stored | The quickest, and it needs no new message. But it changes what stops a cold start, for every cluster |
| A small file of its own with the epoch | One more thing that a recovery must weigh |
| Most nodes to *mark* a block of that epoch as anchored | Built |

**Fix.** A node needs no list of ended tokens on its disk. It only has to notice the rollback, since the recovery then ends every token. A block's mark does that already, and the sequencer makes a block within 10 ms of each new epoch.
An empty block's mark gets no sync of its own, and goes to the disk with the next block, 200 ms later at most. Each node reports the epoch of its last such mark. The node that has the request asks a replica until a majority of members have reported that epoch, by the same count as for an order's "Done".

The replica also checks that its own view has the end. After a cold start its epochs leap, so a majority's marks would be high enough for an end that was lost.
Where full disks take no block, a saved view counts as well. If neither comes in 2 s, the answer is 504 and says that the token has ended only in the registry. A repeat then gets 403, as for any ended token.

**Cost.** On one idle machine the request takes 269 to 283 ms, where it took 37 to 48. No disk does more work. Each node sends one more report for each epoch that it marks before it saves it, which is four a second at most.

**After it.** In the same 8 runs the cluster stopped each time, and after a plain `recover` the token got 403.

**Tests.** `a_token_is_said_to_have_ended_only_once…` in `front`, `an_end_is_kept_once…` in `registry`, and `a_node_reports_a_blocks_epoch…` in `node`.
