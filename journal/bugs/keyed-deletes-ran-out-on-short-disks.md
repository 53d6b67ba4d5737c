# Keyed deletes ran out on short disks

**Found by** a model, as a reviewer of [the fix](refused-keyed-writes-filled-the-disks.md) that caused it.

**How it showed.** On short disks, deletes that had an `Idempotency-Key` and deleted nothing got 429 after an app's first 100,000, however slowly they came. The manual said 10,000, which was a misreading of the constant.

**Cause.** The sequencer counted deletes, although their keys end after 15 minutes and give their room back.

**Fix.** It bounds how far the app's stored keys have grown. So 110 such deletes a second pass for ever. An app whose quota is at most 100,000 secrets meets the limit that it has on any disk first.

**Why a faster flood is still refused.** Without its key, a late repeat could delete a secret that was made since. A note of constant size, such as the latest date that went unrecorded, can't tell that repeat from a new delete of the same date.
It would so refuse deletes that free room, in place of ones that free none.

**Cost.** None.

**Tests.** `full_disks_take_keyed_deletes_of_nothing_as_fast_as_their_keys_end`, and `known_issue_a_flood_of_keyed_deletes_of_nothing_is_refused_on_full_disks` for the rest.
