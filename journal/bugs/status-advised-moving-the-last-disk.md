# `status` could advise moving the last disk away

**Found by** `status_leads_back_to_a_stranger_that_has_the_last_disk`, which failed once in a whole run on a very busy machine. The code is as in 0.6.0.

**How it showed.** Two nodes had been emptied, and the third had the only data, from a history that was given up. One `status` rightly said to keep that node. The next said to move its `data/` away.

**Cause,** inferred from the code, since the test does not print that status. The advice to keep the disk needed every other running node's report that it lacks the secret. A replica that had yet to hear one of those took the disk for spare.

**Fix.** The disk is spare only once another node has reported a whole state and has the secret. The simulator's admin already checked that by itself, which is why no seed showed it.
"Only while some node serves" would be simpler, but a cluster that needs the stranger's slot for its majority would then wait for ever.

**Test.** That one, and `only_a_whole_node_with_the_secret_makes_a_strangers_disk_spare`. No test forces the race.
