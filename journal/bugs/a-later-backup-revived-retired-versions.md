# A later backup put its retired versions in use

**Found by** a model, as a tester of the fixes to named keys.

**How it showed.** After `restore --key` from Monday's backup and then Tuesday's, signatures verified whose version Tuesday's had retired.

**Cause.** The fix for repeated restores took every retirement from the key, also for versions that the key lacked.

**Fix.** A backup that adds versions is newer than the key, so all its retirements count.

**Cost.** None. A later backup with no new version looks like a repeat, and retires nothing. The command says so.

**Test.** `a_later_backup_brings_its_retirements` in `kedge/tests/key_restores.rs`.
