# An undated key set let an older file in

**Found by** a model tester that tried the new rules for keepers.

**How it showed.** A leaked key was withdrawn, and a keeper that followed an hour-old file published it again. That happened after `publish FILE` by hand, and after an order whose keys the keeper had confirmed.

**Cause.** The registry refuses a set that is older than the listed one, but in both cases the listed one had no date. A file by hand sent none, and the date of equal keys was never noted.

**Fix.** A file by hand is dated now. From format 8 the log notes the first date that a keeper gives for the listed keys. Noting every date was rejected, since a job that rewrites its file each minute would fill the admin log.

**Cost.** One more record after an order with new keys, which like any publication ends a waiting proposal for that CA. A wrong file by hand stays until the keeper's source changes or is touched, and the keeper says so.

**What is left.** Until a keeper has confirmed the admins' keys, its older file replaces them. That is how it mends an order from an old checkout. [A later fix](a-keepers-dates-mixed-three-clocks.md) tells the two apart.

**Tests.** `no_older_set_replaces_the_admins_keys_once_a_keeper_has_confirmed_them` and `a_keepers_older_file_does_not_undo_one_that_was_published_by_hand`.
