# A half-full disk with wide damage was never mended

**Found by** a model tester of the store, in two ways.

**How it showed.** With disks 53% full, one node's segments were zeroed. It copied until it was short of room, and then waited for ever. So did two nodes that had written off most values, when the holder came back.

**Cause.** A segment stays while it may have a missing value. Values were fetched in the order of their keys, so every segment kept some until the end, and the disk had to hold both copies. Files that counted as lost were also left out of
the disk's size, but not out of what it held.

**Fix.** When the missing values would not fit beside the old, they are fetched a segment at a time, the one with the fewest first. Each then goes. Such a repair may use half of the reserve. A start keeps every segment for a search only
if some value has no place at all.

**What was weighed.** Removing segments with doubted values for room, as a copy may, would destroy the last copies in an outage.

**Cost.** Such a repair walks the index once for each segment. Not measured.

**Test.** The store's `outages::a_disk_of_the_documented_size_is_mended_when_all_its_values_are_damaged`.
