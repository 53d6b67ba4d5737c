# A KMS call that was refused had applied

**Found by** a model, as a tester.

**How it showed.** Past its app's rate of reads, `ScheduleKeyDeletion` got `ThrottlingException`, and the key was pending deletion. Near the quota, `CreateKey` with a description was refused, and left a key.

**Cause.** Both read after their write, and gave that read's refusal as the call's. `CreateKey` also wrote its labels separately.

**Fix.** `CreateKey` makes the key and its labels in one write, and answers from that write's outcome. `ScheduleKeyDeletion` leaves out the date if it can't read it. It also gives the true number of days, where a least wait has lengthened them.

**What did not work.** The first fix only called the outcome unknown. That was true, but the caller still got an error for a call that had worked, and a key was still left behind.

**Cost.** Format 6 for the one write. Before the raise a refusal of the labels leaves the key, and the error names it.

**Test.** The last two in `python/tests/test_key_writes.py`.
