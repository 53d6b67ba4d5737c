# A profile with an abandoned line of admins is refused by an older registry (open)

**Found by** a model tester of recoveries, in random rounds on real processes.

**How it showed.** Two changes of admins were undone by a rollback, and a third made Bob an admin again. When only the registry went back, it refused his session, so he could not even sign another's `recover`.

**Cause.** A session sends the profile's line of admins, and his ended without him. `status` does not replace that line, and a signer does not use the proposal's.

**No fix was tried.** It was found as the code was frozen, and [two changes to how profiles choose a line](given-up-admins-can-recover.md) had just been undone. `admin list` at the serving cluster mends the profile.

**Test.** `known_issue_a_profile_with_an_abandoned_line_of_admins_is_refused_by_an_empty_registry` in `kedge/tests/recover.rs`.
