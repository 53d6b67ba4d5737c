# `root retire` from another admin's folder cut off moved clients

**Found by.** A model developer, as what was left of [an earlier fix](retire-cuts-off-the-moved.md).

**How it showed.** One admin moved clients to root 1. The registry made root 2. Another admin's `root retire` passed, and those clients were cut off.

**Cause.** Only a file in the first admin's folder knew which root the clients had.

**Fix.** From format 4, `repoint` and `root ca` note that root in the view before they give it out, by an order of one admin or any delegate. The
registry itself refuses to retire that root.

**Cost.** Format 4. One order for each root. The first of those commands after a new root fails while the registry takes no orders.

**Test.** `no_other_folder_retires_the_root_that_a_delegate_moved_clients_to`.
