# A write that had applied got 429

A tester found it, in the fix for [Python's repeats](pythons-repeat-had-another-key.md), so no release has it. Near clients kept writing the same value and changing it. A far one repeated its own keyed write, which had applied, and 14 of 64 repeats were told that it "was not applied".

That fix took the idempotency key out of the mark by which the sequencer knows a repeat, so others' equal writes now count as this one's. And the sequencer asked whether a write was overtaken before it looked up the key.

It now looks up the key first. An answer from memory undoes nothing, so nothing is given up, and it costs nothing. The tester's script then gave the first answer to all 48 repeats, in one run.

A far writer could also [starve](a-far-writer-starved.md) beside such twins.

**Test.** `a_keyed_write_that_has_applied_is_never_told_that_it_was_overtaken`, in the node's rules.
