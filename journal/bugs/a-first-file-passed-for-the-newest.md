# A node's first audit file passed for its newest

**How it showed.** `a_flood_displaces_only_its_own_oldest_reads` failed in 1 of 48 runs, and in 5 of 48 after an unrelated change. I first took it for a race between the test's read and the thread that makes room.

**Cause.** Files are thinned in the order of their first batches' first records. Since a boot reports its chain at once, a new node's first batch has no record, and so had the latest possible time. A flood then lost newer records before that file's. The test saw it only if the sealer ran before the first record was made.

**Fix.** A file, and a run in a kept file, is dated by its first batch that had a record.

**Test.** The same one, which now waits for the empty batch, and so failed each time.
