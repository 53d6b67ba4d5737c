# A change of keys stopped nodes whose disks were full

**Found by** a model tester of the disks' keys, just after nodes began to note them.

**How it showed.** Something else had filled the volumes, and the nodes went on from their ballast. After one `release revoke`, every write and delete got 504, and after a restart no node served.

**Cause.** Each sync waits until the new keys are noted, and only the log could take room from the ballast.

**Fix.** Any sealed file of up to 64 KiB can. A larger view can't, since no write waits for one, and it would use up what deletes need.

**Cost.** About 12 KiB of ballast for each such file that is written while the disk is full.

**Test.** The simulator's `disk_faults::disks_that_something_else_has_filled_take_deletes`.
