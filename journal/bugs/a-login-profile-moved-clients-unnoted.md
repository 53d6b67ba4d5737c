# `root retire` could cut off clients that log in

**Found by** reading, during the work on `root retire`.

**How it showed.** No client had been moved yet, and `ca profile` wrote a profile under root 1. An admin left, which made root 2. `root retire` then passed, and those clients trusted no node.

**Cause.** Only `repoint` and `root ca` noted which root clients had.

**Fix.** `ca profile` notes it too, if nothing has. It does not raise an earlier note, whose clients are still where they were.

**Cost.** Format 4. One more record in the admin log.

**Test.** `retiring_waits_for_clients_whose_first_profile_names_a_root_that_is_no_longer_the_newest`.
