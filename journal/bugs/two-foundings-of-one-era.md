# Two foundings began the same era

**Found by** the simulator's disasters: seeds 7039, 6974, 11847, 14620 and 17407 of 20,000, on 9290ed2d.

Foundings that know nothing of each other, and are minutes apart, pick the same era. Two rules had taken the era to tell them apart.

## The other's stored blocks took every ack (7039): fixed
**How it showed.** After the recovery no block was anchored. Three of five nodes acknowledged a block 87 that the sequencer had never made.

**Cause.** One had stored it under the other founding, with a higher term, and two had it from that node's copy. A node dropped foreign blocks only if their epoch was higher too, or no recovery lay between. Epoch and term leap independently.

**Fix.** A block whose term is at or above the present branch's first must have an epoch of that branch. Lower terms need no rule, since the first new block outranks them.

**Test.** `nor_if_a_recovery_has_passed_their_epoch_and_not_their_term` in `node/tests/rules/branches.rs`.

## A stranger without its view stops the cluster (the other four): open
**Cause.** A node's view says which founding it is from. One that has lost that file has only its blocks' era. If that is no lower than the registry's founding's, its own may be the later one, and then it must object.

| Option | Verdict |
|---|---|
| Take it for a stranger | In the mirrored case the cluster serves older values beside a node that knows better |
| Note the founding in `keys` too | The same damage often takes both files, and that note's mark has a meaning already |
| Put the founding's number in each block's header | It would end this. It changes every block, and the node's checks, for a case of two unrelated foundings and a damaged file |
| Stop, and say why | Chosen. Nothing is lost, and one recovery ends it |

The oracle excuses just this: a lost view, and an era no lower than any founding's in the registry.

An older note said that a node without a view might object after *every* recovery. No run has shown that since its two causes were fixed, and a script now requires that one recovery is enough.

**Tests.** `known_issue_a_stranger_that_has_lost_its_view_can_stop_the_cluster` and the one after it.
