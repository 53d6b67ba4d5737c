# The repeat of an interrupted restore disabled a key in use

**Found by** a model, from reading.

**How it showed.** `restore --key` added over seven versions to a key in use, and was interrupted. Its repeat gave the key the backup's disabling and period.

**Cause.** It took every unfinished key for one that it had begun.

**Fix.** A new key gets its settings while it has only its first version. So any key with more has had them.

**Cost.** None. A key with no settings now takes fewer writes.

**Test.** `an_interrupted_restore_gives_the_backups_settings_only_to_a_key_that_it_made`.
