# A half-full disk with wide damage was never mended

**Found by** a model tester of the store, in two ways.

**How it showed.** With disks 53% full, one node's segments were zeroed. It copied until it was short of room, and then waited for ever. So did two nodes that had written off most values, when the holder came back.

**Cause.** A segment stays while it may have a missing value. Values were fetched in the order of their keys, so every segment kept some until the end, and the disk had to hold both copies. Files that counted as lost were also left out of
the disk's size, but not out of what it held.

**Fix.** When the missing values would not fit beside the old, they are fetched a segment at a time, the one with the fewest first. Each then goes. Such a repair may use half of the reserve. A start keeps every segment for a search only
if some value has no place at all.

**What was weighed.** Removing segments with doubted values for room, as a copy may, would destroy the last copies in an outage.

**What was left.** If the damage is found little by little, each value is fetched at once, and the disk can be nearly full before the repair turns to segments. It then waited for ever, as a model tester showed.

**A second fix was not kept.** It went by segments whenever the values would not fit twice, the emptiest first. That healed four runs of four. But two nodes that both lacked most values then did not write them off within 40 s, in five runs of five,
and so served nothing. Why was not traced.

**A third fix** leaves the choice of segments alone. The repair waited for upkeep once half of the reserve was gone, although upkeep could free nothing until a segment was mended. It now goes on while any one damaged segment and a checkpoint fit in what is free.
`damage_that_is_found_little_by_little_is_mended_in_the_last_room` shows it. A disk with less room than that must still be emptied.

**Cost.** Such a repair walks the index once for each segment. Not measured.

**Test.** The store's `outages::a_disk_of_the_documented_size_is_mended_when_all_its_values_are_damaged`.
