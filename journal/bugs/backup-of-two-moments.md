# A backup held the policy of one moment and the records of an earlier one

**Found by** a model tester of the operator's tools.

**How it showed.** A key node stalled while a backup and `secret rotate` overlapped. The backup verified. The restored cluster named a newest generation whose seed it did not have.

**Cause.** A node hears of a view from the registry, and of blocks from its peers, so either can be ahead. The backup made sure only that the policy was no older than the records.
The same gap could pair a new share with a secret that had been deleted first, or a recovery's era with the state that it had given up.

**Fix.** Each block names the epoch under which it was made. A backup waits for a block made since the apps, the generations and the era last changed.

**What was weighed.** Asking for a block of the view's very epoch is simpler, but a storm of joins or revocations would then starve backups. Those changes refer to no record.

**Cost.** After such a change a backup begins about one write later. Not measured. Backups that were already taken stay as they are.

**Test.** `backups::a_backup_waits_for_the_records_that_are_older_than_its_policy`.
