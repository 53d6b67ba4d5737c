# A damaged index kept every damaged segment

**Found by** a model, as a tester.

**How it showed.** A disk of the documented size, with its log zeroed and 60 to 80% of its checkpoint, was never mended.

**Cause.** Records from a peer have no places, so any segment that can't be read may hold their values' last copies. All of those stayed until every value had come, which needs twice the room.

**Fix.** Out of room, the node asks for those values all the same, checks them, and keeps only their versions. Once peers have shown every one, the segments are held only by the values that are known to lie there, and are mended one by one.

**What was weighed.** Dropping a segment after one vain search is simpler. But storage that is away can read as damage, and a peer that gives some values may lack others.

**Cost.** Those values are fetched twice. In between, only peers have them.

**Tests.** The store's `a_widely_damaged_disk_is_mended_although_its_index_is_damaged_too` and `damaged_segments_stay_while_a_value_without_a_place_is_at_no_peer`.
