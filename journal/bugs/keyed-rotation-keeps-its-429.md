# A keyed rotation kept its 429 after room was made

**Found by** a model tester of the clients.

**How it showed.** A rotation with an `Idempotency-Key` was refused at 1,000 versions. After old ones were retired, its repeat got the same 429.

**Cause.** Refusals for lack of room are not kept under their key, but that list lacked this one.

**Fix.** It is on the list. No other outcome is a 429. **Cost:** none.

**Test.** `quotas::a_keyed_rotation_that_found_no_room_applies_once_versions_are_retired`.
