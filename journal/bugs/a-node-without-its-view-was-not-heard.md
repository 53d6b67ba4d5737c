# A node that had lost its view was not heard

**Found by** the simulator's scripts, and kept as two known issues.

**How it showed.** All but one node went back. That one was revoked in the old state, or only former admins had certified it, and it had lost its file `view`. It remembered the last writes, and older values were served.

**Cause.** Its right to speak was in one file, and its memory in another.

**Fix.** The mark has [the registry's proof](../signed-evidence.md), at format 7. The same change keeps a replaced root from forging one after each cold start.

**Tests.** `a_node_that_is_turned_away_for_its_admins_is_heard_by_its_mark`, `a_restored_node_that_has_lost_its_view_is_heard_by_its_mark` and `a_restoration_that_a_replaced_root_has_forged_holds_up_no_recovery`.
