# A plain recovery passed over a node whose disk it kept shut

**Found by** the simulator's disasters (seed 7002173 at 15fab2f7), and shown on real processes by a model, as a tester.

**How it showed.** Only a dropped node had a write, and the admins had changed. A plain `recover` exited with 0 and `"lost": null` while that node answered.

**Cause.** The adopted view forgot who was dropped, so the node got no keys. A shut disk was a risk only if its *keys* were later than the view's.

**Fix.** Any node that answers, remembers anything, and is turned away makes the recovery need `--accept-loss`. Its [noted mark](a-node-without-keys-could-not-tell.md) lets the recovery name the loss.

That was too wide: an older test on real processes, with four removed nodes beside the rest, then waited for ever. A node is exempt if its own branch is the kept one and has taken its slot, since a branch does not fork.

**A second cause.** With that fix, the new test's recovery still ended after 3 s. The registry had changed its leader. The new one knew of the adoption, had heard nobody, and ended the recovery as soon as every *member* had answered.
The second in which all running nodes answer was awaited only before an adoption. It is now awaited before the last step too.

**Not done.** Giving that node its keys: the recovery could then go on from a block whose only holder can't join.

**Cost.** A recovery beside a former member that is turned away needs the flag, or that node certified. One more second after a change of leader. No format.
In seed 8002277 the simulated admins met that wait and went for the flag, although `status` first says to certify the node. They now do that.
A model, as a tester, met it beside a removed node that a cap kept out, after a power cut. Its noted mark was in the kept chain, but a power cut can leave that a second behind, so the wait stays.

**Test.** `a_plain_recovery_waits_for_a_shut_disk_but_not_for_an_empty_one`, and for the second cause `a_plain_recovery_weighs_the_last_block_of_a_node_that_is_turned_away`, in the registry's `hearing.rs`.
