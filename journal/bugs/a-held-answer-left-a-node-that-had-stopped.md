# A held answer left a node that had stopped serving

**Found by** the simulator, in ordinary seed 36000185 on 24be47ac: a node answered 8.7 s after its last proof of a majority, where the promise is 8. Seed 31004313 on a5d66f96 showed the same, at 8.6 s.

**Cause.** A read checks the node's right to read when it reads. If what it read is not yet known to be on a majority, the answer then waits for up to 2 s. Nothing checked the right again.
Here a list was read just before the proof ended. A second later the sequencer told the node that a majority had the block, which released the list, though it proves nothing about this node's company.
The list was right: it followed its own quorum check. But it left a node that was refusing everything else.

**A wrong guess.** I first took the sequencer's word for news that the oracle had overlooked, and nearly taught the oracle to accept it. Printing the kind of request and its age showed that it was a held answer.

**Fix.** `Permit::marked` checks the right to read once more after its wait. Watches already did, since they judge the caller after theirs.

**Cost.** One load of a pointer, only for a read of something just written. Such a read is refused, and asked again elsewhere, if its node stops in those milliseconds.

**Test.** `unmarked::a_read_is_refused_if_its_node_has_stopped_serving_by_the_time_of_its_mark` fails without the fix. Seed 36000185 passes with it. I did not replay the other seed, which later changes have dealt anew.
