# `root retire` cut off the clients that had moved

**Found by.** Model testers of the operator's tools.

**How it showed.** A fleet was moved to root 1. A `registry replace` then made root 2 without saying so, and `root retire` ended root 1 too. A second
tester ran `root replace` and at once `repoint` and `app issue --renew`, which used the root that was being replaced.

**Cause.** `root retire` went by the newest root, and nothing knew which one the clients had. The other commands did not wait for a root that was due.

**Fix.** `repoint` and `root ca` note the root in the profile's folder, and `root retire` refuses if a newer one has been made. `registry replace`
says that it makes one. `repoint` and certifying wait for a root that is due.

What stays: an admin whose folder has moved no clients gets no such refusal. The cluster can't see which root a client that is not connected has.

**Cost.** None.

**Test.** `retiring_waits_for_clients_that_were_moved_to_a_root_that_is_no_longer_the_newest` in `kedge/tests/roots.rs`, and
`trust::no_client_is_certified_under_a_root_that_is_being_replaced`.
