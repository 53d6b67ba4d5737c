# A restore missed a key's second dismissal

**Found by** a model, as a tester of this release's restores. 0.7.0 took every dismissal, also one that the backup had undone.

**How it showed.** A certifier had once been removed and added again. After a first restore it was removed as stolen. A second restore, of a later backup, let its clients back in.

**Cause.** From a registry that does not provably follow the backup, a restore takes only dismissals that the backup has not outdated. But a key looks the same after each `delegate remove`, so the second passed for the first.

**Fix.** From format 8 each dismissal has a date, which a restored cluster inherits. One that is later than the backup's counts. A count in place of a date would miss two histories that each removed the key once.

**Cost.** About 40 bytes in the view for each dismissed key.

**Tests.** `a_key_that_was_dismissed_before_is_dismissed_anew_only_by_a_later_date`, and `each_removal_of_a_delegate_is_dated_from_format_8`.
