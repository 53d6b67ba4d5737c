# `root retire` could cut off clients that log in

**Found by** reading, during the work on `root retire`.

**How it showed.** No client had been moved yet, and `ca profile` wrote a profile under root 1. An admin left, which made root 2. `root retire` then passed, and those clients trusted no node.

**Cause.** Only `repoint` and `root ca` noted which root clients had.

**Fix.** `ca profile` notes it too, if nothing has. It does not raise an earlier note, whose clients are still where they were. A model tester found that at first it overlooked a note from before format 4, which only the admin's folder has.

**Cost.** From format 4, one more record in the admin log.

**Test.** `retiring_waits_for_clients_whose_first_profile_names_a_root_that_is_no_longer_the_newest`, and `a_login_profile_keeps_a_move_that_only_the_folder_knows`.
