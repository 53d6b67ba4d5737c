# A key whose stored answer was lost kept the cluster degraded (open)

**Found by** a model tester of the store, in the fix for [held writes](held-write-without-a-date.md).

**How it showed.** A keyed put's block was damaged on every disk. The app deleted the secret, but `status` went on naming a lost value, which nobody could remove.

**Cause.** The key's answer is a value too. It used to go with its key after 15 to 30 minutes, but an app's newest keys now stay.

**A fix that was undone.** Such keys were erased once they had ended. But a write-off is not final. The next model tester failed all reads for over 15 minutes while the app wrote: every kept key was erased,
and a repeat without `Date` applied over a newer write. That is worse than a note that stays.

**What a second try needs.** Keep the key, and drop only its answer, so that a repeat gets 504.

**Test.** `lifetimes::known_issue_a_key_whose_answer_is_lost_is_kept_past_its_end`.
