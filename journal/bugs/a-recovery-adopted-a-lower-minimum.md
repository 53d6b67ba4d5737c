# A recovery adopted a lower minimum at once

**Found by** a model, by reading, in its review of [the guarantee](../the-guarantee.md).

**How it showed.** The minimum goes from 5 to 1, and one node hears of it. The replicas go back, and a plain recovery adopts that node's view. `node remove` then took the other four without `--accept-loss`, although no block had told them of the new minimum.
If they run on, cut off, a second rollback lets them skip the roll call, and the last node's writes are lost. The test shows the removal. The loss after it is the one that `a_minimum_that_was_lowered_during_a_cut_drops_no_majority` shows without a recovery.

**Cause.** The former minimum stood only in the registry's state, which is what went back.

**Fix.** An adoption carries the highest minimum in the views that the nodes have shown, and the registry holds that as it does after the order. It is a field of format 7.
Members that could skip a roll call are a majority, and a plain recovery hears a majority, so one of them shows the higher minimum or knows of the lower.

| Option | Verdict |
|---|---|
| Hold the registry's own minimum | An emptied registry has none, and an old one may be from before it was raised |
| Let nobody lose a slot until a block is stored | After an accepted loss the dead must be removed before any block can be, and that would need the flag again |
| **The highest that is shown** | Chosen. A node with a very old view can make a removal need `--accept-loss` until the first block |

**Test.** `a_lower_minimum_that_a_recovery_adopts_waits_for_a_block_too`, with old and with empty replicas.
