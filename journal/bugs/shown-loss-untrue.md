# A recovery lost more than it showed, or asked where nothing was lost

**Found by** model testers of recovery and of the promises, and by the simulator's seeds 13332, 61152, 68940, 81357 and 84628.

## How it showed
- The shown version covered writes that were lost, and the text placed it in the wrong block.
- A block that only the registry still had was dropped unshown, or waited for for ever.
- A damaged disk's old head made a recovery ask for `--accept-loss` although four of five members had everything.
- A recovery went on from a block that was never anchored. Its seed came into use, under a number that the lost nodes had given to another.

## Cause
The loss was estimated from the chain's tip, anchored or not, by three rules that patched each other.

## Fix
One rule. The *facts* are the blocks known to have been anchored: the registry's head, heads that nodes heard of, and applied blocks. A chain must provably hold each. The shown
version is that of its highest fact, or of the parting if the two are of different histories. If nothing says where they parted, it is 0.

From format 4, carried blocks that continue the chain are kept. And without a vouching majority, or with a fact missing, the new era begins at the highest fact instead of the tip. If that cuts off writes
that the registry can't rule out, the loss is shown.

The words of a loss are in the record of admin actions, which replicas of two releases must agree on. So people get another text.

## What did not work
The prototype always cut back to the last *applied* block, and lost too much in 33 of 1,500 seeds. Any fact on the chain will do, and the registry's own head is usually higher.

Preferring the chain that "loses no version" went wrong at first: a short chain from before a fork seemed to lack only empty blocks. Any sign that the other block does not come after the kept one now counts as a fork.

## Cost
A recovery with `--accept-loss` may drop a last acknowledged write that no disk marks as anchored, and then asks for a second order.

## Tests
`crates/registry/tests/rules/losses.rs`.
