# `repoint` said "Moved", and clients trusted only the old root

**Found by.** A model tester of the operator's tools.

**How it showed.** After `format raise`, `repoint` changed nothing and exited with 0. Profiles from a certifier's folder always trusted only the first
root.

**Cause.** The command asked for the roots only if the profile's folder had noted format 3, and went by the folder if the registry did not answer.

**Fix.** It always asks, waits for a root that is due, and fails without an answer.

**Cost.** `repoint` and `ca profile` need the registry.

**Test.** `repoint_names_the_newest_root_though_the_admins_folder_has_never_heard_of_it` in `kedge/tests/roots.rs`.
