# A replica whose proposal had been withdrawn could get a slot that no folder believed

**Found by.** A model tester of earlier fixes, by reading.

**How it showed.** `withdraw`, `node restore`, and `registry replace` with the same key all passed. Every folder still had that key as a former replica, and would have refused it.

**Cause.** Folders note a revoked platform as a former replica, and never forget one. The registry refused only those that had had a slot.

**Fix.** It also refuses a platform that was ever revoked, and says to make a new key.

**Cost.** None.

**Test.** `trust::a_platform_that_was_once_revoked_gets_no_registry_slot`.
