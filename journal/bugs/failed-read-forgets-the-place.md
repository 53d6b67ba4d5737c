# A failed read made the store forget where a value is

**Found by** a model tester of disks, in two ways.

**How it showed.**
- Reads failed on and off for 20 s on every node, with no byte changed. The nodes filled their own disks, from 55% full, and stayed down.
- One old frame had a bad byte on each disk, which nothing noticed, since no read needs it. After 15 s of failed reads its value was lost for good, although its bytes were whole.

**Cause.** A failed read erased the value's place from the index. To find it again the store had to walk the frames of its segment, and then wrote a copy, since only a frame of the log could give a value a place.
So each outage cost one more copy of all the data, and a value depended on a frame that it had not needed before.

**Fix.** The place stays, with a bit that says "in doubt". Such a value counts as missing, as before. Reads still try it, and so does a job twice a second, which just clears the bit. A segment stays exactly while it has such a place.
The bit is only in memory. A checkpoint has the plain place, and [the log lists the doubts](write-off-stops-full-disks.md).
What peers give meanwhile is still written, so those questions now wait for room also when values are written off.

**The first fix saved the bit,** since an earlier release takes such a place for missing, as it would have written it. A model tester stopped the nodes in an outage and started them on 0.3.0, which removed the segments that then looked empty.
`index::splice::tests::a_doubt_is_not_saved` holds that now. The scrub also took a failed read of a frame for damage, after which a full disk waited for a checkpoint for ever. It now only asks for one.

**What was weighed.** A list of old places in memory would not outlast a restart in the outage. Letting the search place values without a copy too would leave the log naming a segment that may then go, so the search, which is now only for values with no place, still copies.

**Cost,** not measured. A checkpoint after each outage, so that a start finds no doubt. A read of a value on a bad sector asks the disk each time, until a peer has replaced it.

**Tests.** The store's `outages::a_value_whose_frame_is_damaged_outlasts_an_outage`, `reads_that_fail_on_and_off_take_no_room` and `what_peers_give_while_reads_fail_on_and_off_never_fills_the_disk`.
