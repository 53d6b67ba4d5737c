# A renewal could overwrite a new credential

**Found by** a model, from reading.

**How it showed.** Only in its test: a file that is installed while a renewal is being saved was replaced by the old credential.

**Cause.** The renewal looked at the file before it wrote and synced its own, which can take seconds.

**Fix.** It looks again just before the rename. Those two system calls can still be parted, since the tools that install files take no lock.

**Cost.** Two more reads.

**Test.** `a_file_that_is_installed_during_a_rewrite_stays`.
