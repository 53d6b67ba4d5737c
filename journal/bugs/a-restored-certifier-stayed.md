# A restored cluster could not dismiss the old one's certifiers

**Found by** a model tester of the operator's tools.

**How it showed.** A certifier had been dismissed after the backup. In the restored cluster `delegate remove` said that it had no duty, and its clients went on renewing, with no end.

**Cause.** A restore drops the delegates, and only a delegate could be dismissed.

**Fix.** A restore lists every old certifier among those whose certificates it upholds. `delegate list` shows them, and `delegate remove` takes them.
A model tester then found the same for the old admins, who certify at a threshold of one. They are listed too, unless they are admins again.

**Cost.** None. That list is format 4's, as a restored cluster is.

**Test.** `machines_are_replaced_and_the_cluster_restored_with_no_key_leaving_home`, and `an_admin_from_before_a_restore_can_be_dismissed_once`.
