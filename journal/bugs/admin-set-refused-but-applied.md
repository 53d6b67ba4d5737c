# `admin set` said that the registry refused, although it was carried out

**Found by.** A model tester of the operator's tools.

**How it showed.** An admin replaced her own key, and her connection broke once. The command exited with 1, and her old key was dead.

**Cause.** The repeat was turned away for its caller before its record was looked up.

**Fix.** One who is on an order's record may repeat that order, and hears how it ended.

**Cost.** None.

**Test.** `trust::an_admin_whom_her_own_order_has_removed_hears_that_it_is_done`.
