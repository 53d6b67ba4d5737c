# `status` understated what the quotas promise

**Found by** the model that let [old versions go uncounted](room-is-miscounted.md).

**How it showed.** `status` warned only when twice the quotas passed the disks' capacity, although apps could store 2.75 times.

**Cause.** That fix let older versions take three quarters of a quota on top, and left the sum in `status` as it was.

**Fix.** The sum includes them, for apps that keep more than two versions. **Cost:** none.

**Test.** `a_quota_promises_room_for_the_versions_that_it_does_not_count`.
