# A short boot served reads, and left no trace

**Found by** a model, by reading, and later shown on the real programs in 3 of 6 tries.

**How it showed.** After a planned stop, a node was started, read from and killed at once. With that boot's file gone, `verify` exited with 0. A host could repeat that without end.

**Cause.** A chain began with its first record, and the registry heard of it up to half a second later.

**Options.**

| Option | Verdict |
|---|---|
| The registry lists a chain for each process that it seats | Each boot that never served would count as killed |
| Seal a first batch at once, and let reads wait for that | The real case passed 13 of 13. But the report can still be lost, or held back. It is what format 6 has |
| Reads also wait until a confirm has named that chain as [anchored](../reads-wait-for-the-trails-anchor.md) | Chosen, from format 7 |

**Cost.** A boot's first read can wait about half a second. Derives don't wait, so a boot that only derives can still vanish.

**Tests.** `a_boot_serves_no_read_until_the_registry_has_its_chain` and `a_boots_first_read_waits_for_a_reported_head`. On real processes, `a_boot_that_has_served_one_read_cannot_be_removed_unnoticed`. They replace an expected failure which asked that the registry list a chain for a scripted node that never reported one.
