# One admin could prolong a probation, and so stay in office

**Found by** a model tester of the operator's tools.

**How it showed.** A stolen profile kept revoking most key nodes, and the registry restarted. `admin set` then waited for a probation that could never end.

**Cause.** A probation lets one admin revoke, and holds back a change of admins.

**Fix.** The registry notes the waiting change, once the threshold has signed it. Until the probation ends, it takes no revocation or withdrawal from those whom that leaves out.

**What I rejected.** Making the change at once. Former admins could do that on old disks, and nodes get a guard with their keys, before they have checked the registry.

**Cost.** The admins must restore the nodes, and may have to repeat `admin set` once those serve. The thief's order waits, and gets no reason.

**Test.** `an_admin_who_is_being_left_out_cannot_prolong_a_probation` in `registry/tests/rules/branches.rs`.
