# An accepted loss dropped writes that whole nodes had

**Found by** the simulator, as [seed 612997](two-disaster-seeds-that-stay-open.md).

**How it showed.** Every key node went back to before the last recovery, one of them to an abandoned branch. `recover --accept-loss` went on from that one, and showed a loss. The other two had some of the lost writes, and nobody was asked for `--keep`.

**Cause.** Blocks that an earlier recovery has weighed don't count as lost. So the two nodes were no rivals, and the chain that lacked least of what did count was the abandoned one.

**Fix.** Once a loss is shown, any whole state with a higher version is a rival, unless the chain provably has it. See [the rule](../keep-every-whole-state.md). It needs no format.

**Test.** `an_accepted_loss_drops_no_write_of_a_whole_node_unasked`.
