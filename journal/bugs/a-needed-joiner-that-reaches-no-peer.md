# A new node that reached no peer stopped writes at each try

**Found by** reading, while [joiners with bad disks](joiners-cost-the-majority.md) were mended.

**How it showed.** One of three members was down, and its replacement reached the registry but no key node, as behind a wrong firewall rule. Writes stopped for 2, 4, 8 and then 16 s of every 32.

**Cause.** A slot counted against the majority from the moment that it was given, and only a node with a slot may talk to peers. So nothing could show beforehand that the node would ever store a block.

**Fix.** From format 4, the window gives such a node a slot *on trial*. It gets the secret and the blocks like any joiner, but counts neither as a slot nor as an ack. It reports that it stores blocks only once it keeps up and the sequencer's news names it as heard, and the leader then makes it an ordinary joiner.
That is the same step as admitting a joiner, so the membership model holds as it is: to it, a node on trial is still waiting.
A trial has no time limit unless others wait. And a joiner that counts is now sent back after 0.6 s without anchors, since it can start again on trial.

Only a node whose ack would be needed begins on trial. Any other counts at once, so in a cluster with room "a majority of registered nodes" means what it did.

**What failed.** The first version ended the trial in an anchor that named the node's ack, as a promotion does. But an anchor waits only for prompt seats, so a replacement with a slow disk would have stayed on trial for ever.
Refusing every joiner while there is no room would keep out each replacement, and a cluster of one could not grow.

**Cost.** Format 4, and one more epoch for such a join. While a node is on trial, writes are on a majority of the other slots, as they were a moment before it came. Before the raise the old behaviour stays.

**Test.** The last two in `registry/tests/rules/joining.rs`, and `a_joiner_on_trial…` in `node/tests/rules/joiners.rs`.
