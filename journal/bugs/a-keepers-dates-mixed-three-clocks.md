# One date stood for three things

**Found by** three model testers, in [the keeper's first dates](listed-keys-drifted-from-the-issuers.md).

| How it showed | Cause |
|---|---|
| A withdrawn key stayed listed if its issuer's clock was slow | The server's `Date` was compared with an admin's clock |
| So did one from an old checkout, if the issuer was behind a cache | A copy from before an order never replaced it |
| A keeper's old file brought back what an order had withdrawn | A file counted as current whenever it was read, and an order cleared the only other date |
| So it did after a restore | That took the withdrawal, and kept the backup's date |
| A held `publish` listed a root after a later one without it | One that changed nothing left no date |
| Beside revocations, such a `publish` reported a change | "Wait" and "taken" were one answer |
| `publish` failed at replicas of 0.7.0 | It sent a field of format 8 at any format |

**Fix.** A publication has three dates, and each is compared only with its like.

| Date | Clock | Stops |
|---|---|---|
| When it was read | The keeper's | A held plea |
| When it was last current: that less `Age`, or a file's own date | The keeper's | A cache, or an old file |
| When it changed: `Last-Modified`, or else `Date` | The source's | A source that is behind |

The second and third rows ask for opposite things, and no date tells them apart: a fresh checkout is as new as a deliberate order. Their keys do. An order whose set was listed before may be an old copy, so any copy mends it. One with a new set is meant, and only a copy that was current afterwards replaces it.
The registry remembers the admins' last set, and 32 others. For the first order after the raise it knows neither, and takes only a plain withdrawal as meant.

A keeper's word on unchanged keys now goes into the registry's state, and into no view. [Noting it in the view](an-undated-key-set-let-an-older-file-in.md) made a record, and ended waiting proposals. A running keeper's repeats are not noted, or each could bar a `publish` by hand that was on its way.

A tester and a reviewer found these in that fix.

| Gap | Mend |
|---|---|
| A new bond had no date, so a cached copy undid the order that named the keeper, or came in at the raise | It begins at its listing's date |
| A restore lost a keeper's word on the admins' keys | The first after an order goes into the view |
| A file by hand did not outlast a source that was never heard | The keeper's clock then stands in |
| A fast source's dates were all cut to now | They may lead by a day |
| A cache that tells no `Age` passed for current | Its `Date` counts, unless that keeps pace between two fetches, as a slow clock's does. So without `--follow`, a slow source still seems old |

| Not chosen | Why |
|---|---|
| Never list a withdrawn key again | One stale copy that lacks the new key would bar that for good |
| Refuse orders with other keys while there is a keeper | The manual lets the admins replace them |
| Let a held plea lapse | No limit is short enough for a hold of 3 s |

**What is left.** Admins who withdraw a key by going back to an earlier set are overruled, unless they leave out `--keeper`. The command says so.

**Cost.** Format 8. A `publish` that changes nothing takes one entry in the registry's log, and a second plea. Each asks a node for the format. A keeper that follows a file no longer mends an order with a new set, until that file is written.

**Tests.** The registry's `rules/keepers.rs`, `a_restore_takes_the_date_of_a_withdrawal_with_it`, and `login/keepers.rs`.
