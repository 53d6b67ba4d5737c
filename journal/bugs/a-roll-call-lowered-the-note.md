# A roll call lowered a key node's note

**Found by** a model that read the fix of [the late mount](a-late-mount-ended-the-roll-call.md), and showed it on real processes.

**How it showed.** A node had stored an acknowledged write, and missed its anchor. The replicas went back. While their roll call waited, the node set that block aside for the new term, and noted the older head. It then restarted with a late volume, and the write was lost.

**Cause.** There were two rules. A folder that was behind its note could lower it only once the cluster had gone on. Any other lowered it at will.

**Fix.** The first rule is now the only one.

**Cost.** None: a tail that is rightly dropped leaves the note with the next term's first block. **Test.** `a_roll_call_does_not_take_a_stored_write_out_of_it`.
