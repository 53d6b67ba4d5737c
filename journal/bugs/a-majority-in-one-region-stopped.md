# A majority in one region refused even derives

**Found by** a model tester, on real processes.

**How it showed.** Five key nodes stood in one region, and one in each of two others. `status` said that three could be spared. When the two far ones were killed, the five refused everything.

**Cause.** With members in three regions, a block must be stored in two, so that a region's loss takes no write. The proof that a node is one of a majority used the same test. The margin in `status` did not use it at all.

**Fix.** The proof takes only the two majorities, of slots and of members. Those alone make it meet every set that has stored a block. The margin counts the members outside each region, so here it is 1.

**What stays, by design.** Writes wait until a far node returns or is removed. To take them would break the promise of two regions.

**Cost.** None. No new format.

**Test.** `a_majority_in_one_of_three_regions_goes_on_with_derives_and_reads` in the simulator's `cuts.rs`, and `the_margin_counts_the_second_region_too` in `registry/tests/rules/joining.rs`.
