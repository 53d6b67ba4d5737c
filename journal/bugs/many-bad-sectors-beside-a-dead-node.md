# A node with many bad sectors never opened beside a dead one

**Found by** a model tester of disks, by reading.

**How it showed.** With one node of three dead, another had over 256 failed reads at its start. It tried again for ever, although the third had everything.

**Cause.** A start gave up on that much only while a majority stored blocks, which shows that others have the data. Two nodes of which one is not open are no majority.

**Fix.** After two minutes it is also enough that a sequencer is heard, since it has the whole anchored state.

**What was weighed.** Going on after any wait would, in an outage of all disks, start every node empty. The registry's word is not enough, since it names a dead sequencer until there is another.

**Cost.** None. **Test.** The simulator's `disk_faults::a_node_that_can_read_none_of_its_files_copies_from_the_only_other_one`.
