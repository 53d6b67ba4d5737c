# A replica that was cut off refused a new admin for everyone

**Found by.** A model tester of the operator's tools.

**How it showed.** While slot 0 was cut off, a key that had been named meanwhile could neither revoke nor take a backup, although the majority was
well.

**Cause.** A replica refuses an unknown key by its own state, and the command took the first refusal as final.

**Fix.** That refusal counts only if no replica has another answer.

**Cost.** A wrong key is refused only once every replica has answered or timed out.

**Test.** `a_replica_that_does_not_know_the_key_has_the_last_word_only_if_no_other_answers` in `server/tests/admin.rs`.
