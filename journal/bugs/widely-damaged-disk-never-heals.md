# A half-full disk with wide damage was never mended

**Found by** a model tester of the store, in two ways.

**How it showed.** With disks 53% full, one node's segments were zeroed. It copied until it was short of room, and then waited for ever. So did two nodes that had written off most values, when the holder came back.

**Cause.** A segment stays while it may have a missing value. Values were fetched in the order of their keys, so every segment kept some until the end, and the disk had to hold both copies. Files that counted as lost were also left out of
the disk's size, but not out of what it held.

**Fix.** When the missing values would not fit beside the old, they are fetched a segment at a time, the one with the fewest first. Each then goes. Such a repair may use half of the reserve. A start keeps every segment for a search only
if some value has no place at all.

**What was weighed.** Removing segments with doubted values for room, as a copy may, would destroy the last copies in an outage.

**What is left.** If the damage is found little by little, each value is fetched at once, and the disk can be nearly full before the repair turns to segments. It then waits for ever, as a model tester showed:
`known_issue_damage_that_is_found_late_leaves_no_room_to_mend_it`. Emptying that disk mends it.

**A second fix was not kept.** It went by segments whenever the values would not fit twice, the emptiest first. That healed four runs of four. But two nodes that both lacked most values then did not write them off within 40 s, in five runs of five,
and so served nothing. Why was not traced.

**Cost.** Such a repair walks the index once for each segment. Not measured.

**Test.** The store's `outages::a_disk_of_the_documented_size_is_mended_when_all_its_values_are_damaged`.
