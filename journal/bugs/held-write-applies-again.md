# A suspended node applied an old write over a newer one

**Found by** a model tester who checked clients' records against the promises.

**How it showed.** A Python client's write waited in a suspended node's socket, and its retry succeeded elsewhere. Sixteen minutes later the node woke and applied it again, over a newer password.

**Cause.** A plain write gets its id when a node reads it, so only its `Idempotency-Key` protects it. That key had been erased, and nothing looked at how old the write was.

**Fix.** A key ends a whole window after its write's `Date`. The block that erases keys now also notes the latest of their ends, in one record for each app. A keyed write whose `Date` is before
that, and 15 minutes or more from cluster time, and whose key is not there, gets `outcome_unknown`. The note is a key with an empty name and an end that never comes, so every release can hold it, and it needs no new format.

**What was weighed.** Comparing the `Date` with cluster time needs no record, but then servers' clocks that are ahead would refuse every keyed write, and so would a client's clock that is slow. Keeping the
app's latest `Date` in the sequencer's memory fails at the first new term.

**The first fix had two faults,** which another model tester found. It let through a repeat with a later `Date` of its own. And after `time set` had taken the time back, the note refused every keyed write.

**So had the second.** It let every timely `Date` through. A third model tester had the time run ahead until the key was erased, set it back, and repeated the write. Now a timely `Date` passes the note only if it is from
after the sequencer last saw the time fall, or began its term. So until the time reaches the note again, a keyed write that was first sent before a change of sequencer can get 504.
`a_timely_repeat_is_refused_if_its_key_went_while_the_time_was_ahead` shows it.

**What was left** was a repeat with [no `Date`, or a new one](held-write-without-a-date.md).

**Cost.** A client whose clock is 15 minutes from cluster time, and behind its app's other clients, can get 504 for keyed writes. Each sweep that erases keys takes one more version.

**Tests.** `lifetimes::a_write_that_was_held_until_its_key_was_erased_is_refused_by_any_later_sequencer`, and `an_app_whose_clocks_are_all_slow_is_not_taken_for_held` for the other side.
