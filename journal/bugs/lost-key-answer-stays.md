# A key whose stored answer was lost kept the cluster degraded

**Found by** a model tester of the store, in the fix for [held writes](held-write-without-a-date.md).

**How it showed.** A keyed put's block was damaged on every disk. The app deleted the secret, but `status` went on naming a lost value, which nobody could remove.

**Cause.** The key's answer is a value too. It used to go with its key after 15 to 30 minutes, but an app's newest keys now stay.

**Fix.** A key whose answer is written off is erased once it has ended, as before. **Cost:** such a key no longer stops a held repeat without a `Date`.

**Test.** `lifetimes::a_key_whose_answer_is_lost_is_not_kept_past_its_end`.
