# A key whose stored answer was lost kept the cluster degraded

**Found by** a model tester of the store, in the fix for [held writes](held-write-without-a-date.md).

**How it showed.** A keyed put's block was damaged on every disk. The app deleted the secret, but `status` went on naming a lost value, which nobody could remove.

**Cause.** The key's answer is a value too. It used to go with its key after 15 to 30 minutes, but an app's newest keys now stay.

**A fix that was undone.** Such keys were erased once they had ended. But a write-off is not final. The next model tester failed all reads for over 15 minutes while the app wrote: every kept key was erased,
and a repeat without `Date` applied over a newer write. That is worse than a note that stays.

**Fix.** Once such a key has ended, the sequencer writes its record again with no value. The key stays as long as any other, and a write that bears it gets 504, since nothing says any longer what the first one was.
The same goes for an app's note of its erased keys, whose empty value could be lost too. A record with no value needs format 2. A sequencer of 0.3.0 finds no answer in it, and leaves the write undecided, which is a 504 too.

Before that, a repeat was never decided while its answer was lost, which counted as a stalled term. It now gets its 504 at once: `quotas::a_repeat_whose_first_answer_is_lost_is_refused_at_once`.

A model tester found two faults in this fix. A key whose end was over 30 minutes off, as after a writer's clock that is ahead, lost its answer at once. It now goes by when it began. And a node took the refusal for one of its own id,
and sent the write again with new ids for 4 s. It now tries one.

**What was weighed.** An empty answer needs no format, but has a seal that can't be read in an outage, so it would be written again and again.

**Cost.** After a long outage of reads, a repeat that is over 15 minutes late gets 504 instead of its first answer, and the key is not free for another write.

**Test.** `lifetimes::a_key_whose_answer_is_lost_gives_up_only_that_answer_once_it_has_ended`.
