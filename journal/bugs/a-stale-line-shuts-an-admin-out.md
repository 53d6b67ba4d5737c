# A profile with an abandoned line of admins is refused by an older registry

**Found by** a model tester of recoveries, in random rounds on real processes.

**How it showed.** Two changes of admins were undone by a rollback, and a third made Bob an admin again. When only the registry went back, it refused his session, so he could not even sign another's `recover`.

**Cause.** A session sends the profile's line of admins, and his ended without him. `status` does not replace that line, and a signer does not use the proposal's.

**Fix.** An admin's folder keeps every line that it has seen, in a [logbook](../foundings.md). A session offers each, cut back to the last set that has the admin's key, and a recovery signs for one that the registry obeys. [Two earlier tries](given-up-admins-can-recover.md) had each guessed at one line.

**Test.** `a_profile_with_an_abandoned_line_of_admins_recovers_an_empty_registry` in `kedge/tests/recover.rs`.
