# A new generation's seed passed through the registry under generation 0

**Found by.** The project's own records admitted it.

**How it showed.** By reading, and then in a test: the sequencer sent the seed's block to the registry to be carried, like any other.

**Cause.** Carried blocks are sealed under the first master secret, which is just what a rotation takes to be stolen. Its thief, with a replica's keys, could read the new seed.

**Fix.** The sequencer has nothing carried from the order until the blocks of that time are stored.

**Cost.** While a rotation is pending, a far region's write takes two round trips. Not measured.

**Test.** `rotation::the_registry_carries_no_seed`.
