# One keeper locked out another CA's clients

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** It published a copy of another CA's root with a damaged key usage. If its bundle's hash was the lower, that CA's clients could not
connect.

**Cause.** An error in one root ended the search of all.

**Fix.** The search goes on.

**Cost.** None.

**Test.** `a_damaged_copy_of_a_root_in_another_bundle_locks_nobody_out` in `server/tests/identity.rs`.
