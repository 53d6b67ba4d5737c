# The listed keys drifted from the issuer's, beside a running keeper

**Found by** two model testers on 0.7.0: one played a platform team, and one tried other systems' bug reports.

**How it showed.** After an order with an old key set from a fresh checkout, the withdrawn key logged in until the next rotation. One fetch from a stale cache brought a leaked key back. An order from a laptop that was an hour ahead barred all other keys for that hour.

**Cause.** The keeper compared its source with what it had last sent, and dated every text as of now. An admin's date had no limit.

**Fix.** It sends its keys every 10 s, and equal keys change nothing. It asks caches to check. A copy has two dates:
- When it was last known to be current, from `Age` and `Date`. That must be after the listed keys', so a stale cache overrules neither a keeper nor the admins.
- When it last changed, from `Last-Modified` or the file. That must not be before the last keeper's set. From format 8 the registry keeps it, so it holds across restarts and between two keepers. An order with other keys clears it.

If an admin's clock leads cluster time by over 5 s, the order's keys get cluster time. `an_order_from_a_fast_clock_bars_no_keeper` shows that. The dates have [since been replaced](a-keepers-dates-mixed-three-clocks.md).

**Wrong guesses.** With only the date of change, no keeper could mend an order, which is always later. With only the other, two keepers whose files differ would take turns every 10 s.
An [earlier fix](an-old-file-undid-a-keepers-keys.md) had refused to publish again, since that undoes the admins' removal of a stolen key. But the keeper's next change undid it anyway. They now drop the keeper for that, and the command says so.

**Cost.** One petition every 10 s for each keeper, with no audit record. A source that gives no dates is taken at its word. A file that is put back with its old date needs a `touch`. At format 7, two keepers with different files do take turns.

**Tests.** `a_keeper_that_cannot_save_its_renewals_puts_its_keys_back`, `a_keepers_older_set_replaces_the_admins_keys_but_no_keepers_newer_set`, `a_keeper_sends_the_same_keys_again_but_never_an_older_copy` and `a_copy_is_as_old_as_its_age_or_its_date_says`.
