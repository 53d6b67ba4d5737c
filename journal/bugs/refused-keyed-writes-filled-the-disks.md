# Writes that changed nothing filled every disk

**Found by** a model, as a tester of the core.

**How it showed.** On volumes of 64 MiB at their capacity, 90,000 puts that each had a new `Idempotency-Key` and got 412 stopped all reads and deletes.

**Cause.** A key's answer was stored with no look at the room.

**Fix.** A keyed write that has changed nothing is refused, and its key is not kept, once its app could not replace a value either. One that has changed something must keep its key.

**Cost.** On such disks a keyed write gets 429 in place of 412. Deletes were refused too at first, which a tester showed to break a promise. So keyed deletes that free nothing can still fill the disks: `known_issue_full_disks_keep_the_key_of_a_delete_that_frees_nothing`.

**Test.** `on_full_disks_only_a_write_that_changes_something_gets_its_key_kept` in `crates/node/tests/rules/quotas.rs`.
