# A second recovery hid the first one's loss from a running client

**Found by** the simulator's rounds of rollbacks.

**How it showed.** A plain recovery heard of no node with the last write. A running client had seen that write, and rightly refused. The disks went back to just after that recovery, another ran, and the client then read without the write.

**Cause.** No disk had yet saved the first recovery's view, but one had stored its first blocks. So the second went on from the old view and from those blocks, and noted a version of the later era as its start. That is above all that the client had seen, which passed for having it.

**Fix.** A start in an era that the adopted view never had says nothing of earlier versions. A client that has seen any refuses.

**Cost.** It also refuses, until its restart, if that first recovery had lost nothing.

**Test.** `a_later_eras_version_tells_a_client_nothing_unless_the_view_has_that_era` in `core/tests/branches.rs`.
