# `lost+found` passed for a state that was set aside

**Found by** a model tester of the operator's tools.

**How it showed.** With `data/set-aside` on an ext4 volume of its own, `status` said for good that the node keeps an earlier state.

**Cause.** Every name in that folder was counted.

**Fix.** `lost+found` and hidden names are not.

**Test.** `a_file_systems_own_folders_are_no_states` in `crates/store/tests/store/aside.rs`.
