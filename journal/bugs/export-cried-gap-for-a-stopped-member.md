# An export called a stopped member's records lost

**Found by** a model tester of the operator's tools.

**How it showed.** After `release revoke`, a member that waited for its restart got a gap and exit 1. The next run printed those records.

**Cause.** The registry's list of members left out slots without a process, so the export took the node for a removed one.

**Fix.** The list names those too, and the export exits with 5 for them.

**Cost.** Format 4. Below it the false alarm stays, and nothing is skipped.

**Test.** `a_member_whose_release_is_revoked_has_given_no_trail_and_lost_none`.
