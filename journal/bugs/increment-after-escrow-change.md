# Backups that the present holders could not restore

**Found by** a model tester of backups.

**How it showed.** After `backup escrow` or `admin set`, the scheduled `backup --after` exited with 0 and named the new holders.
Its base opened only for the former ones, as did every later increment's. A chain of over 1,024 files also failed with "Too many
open files".

**Cause.** Only a recovery made an increment into a full backup. A restore keeps every file of a chain open, under the shell's
soft limit.

**Fix.** The command compares the new file's holders and threshold with its base's, and takes a full backup if they differ. It
goes by the file itself, so a change during the backup is seen too. Reading a chain first raises the limit on open files.

That left a chain that 0.3.0 had already taken past a change. A label of format 3 can't tell of its chain, so the command reads
the labels of the files beside its base. Unless all of the chain is there, with the same holders, it takes a full backup.

**Cost.** The increment that is thrown away, once for each change of holders. Below format 4, a job that keeps only its last file
takes a full backup every second time.

**Test.** `after_a_change_of_holders_the_next_backup_is_full_and_a_long_chain_opens` in `crates/kedge/tests/jobs.rs`, and
`a_chain_that_the_last_release_took_past_a_change_of_holders_ends` in `crates/kedge/tests/upgrade.rs`.
