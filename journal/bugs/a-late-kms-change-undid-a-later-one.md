# A late KMS change undid a later one

**Found by** a model, as a tester. The model that fixed it found the other three calls by reading.

**How it showed.** `DisableKey` was held. The program repeated it at another agent, and later enabled the key. Then the first attempt disabled it. A forced `DeleteSecret` could likewise erase a new secret, and `CreateSecret` or `CreateAlias` bring back a deleted one.

**Cause.** The sequencer [knows a repeat by its content](a-late-write-undid-what-followed-its-repeat.md). Writes with an idempotency key were left out, but the agent makes these keys from an SDK's id, which is new when the program itself repeats the call. And each attempt to create something has its own dates.

**Fix.** Only a key that the caller chose exempts a write. A change to a key, an erasure, and a write that needs its name to be free are known by their name and verb alone.

**Cost.** Format 6. Such a call takes a lease and a second write if it repeats one of the last 2 s, with another between them.

**Tests.** `a_late_kms_change_undoes_nothing_that_followed_its_repeat_under_another_id`, `a_repeat_may_have_another_idempotency_key_and_other_dates` and `a_late_attempt_brings_no_deleted_alias_back`.
