# Compacting long histories held up other apps

**Found by** a model tester of the store.

**How it showed.** With secrets of 1,000 versions, every node's protocol thread stood still for a second or more, and terms ended.

**Cause.** Each moved value was noted by decoding and encoding its whole record, so a batch of 4,096 values cost four million revisions.

**Fix.** A record is rewritten once for each run of its values: in compaction, in a copy, in a replay, and when values go missing.

**Cost.** None.

**Test.** `a_keys_moved_values_are_noted_at_once` holds the grouping. No test times it, since that could fail by chance.
