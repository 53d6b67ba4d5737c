# A key that was destroyed at format 4 did not keep its numbers

**Found by** a model, as a tester.

**How it showed.** After the raise, another key's import took its version 1.

**Cause.** Its tombstone was written only along with its reservation, which needs format 5.

**Fix.** The tombstone is always written. Release 0.4.0 keeps such a record, and never reads it.

**Cost.** None.

**Test.** `a_key_that_is_destroyed_at_format_4_keeps_its_numbers_also_through_a_rollback`, which runs the real 0.4.0 on it.
