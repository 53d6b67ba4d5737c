# Writes that changed nothing filled every disk

**Found by** a model, as a tester of the core.

**How it showed.** On volumes of 64 MiB at their capacity, 90,000 puts that each had a new `Idempotency-Key` and got 412 stopped all reads and deletes.

**Cause.** A key's answer was stored with no look at the room.

**Fix.** A keyed write that has changed nothing is refused, and its key is not kept, once its app could not replace a value either. One that has changed something must keep its key.

**Cost.** On such disks a keyed write gets 429 in place of 412. Deletes were refused too at first, which a tester showed to break a promise. Keyed deletes that free nothing could then fill the disks.

**Those deletes.** No design answers each of them, stops each late repeat, and takes no room: without its key, a repeat could delete a secret that was made since. So an app that is over its share gets 10,000 of them under one sequencer, about 2 MB, and then 429 until there is room. A delete that deletes something is never refused. A limit on the app's stored keys would need no count, but would refuse a busy app's very first such delete. Hundreds of apps that all flood a small disk can still fill it.

**Test.** `on_full_disks_only_a_write_that_changes_something_gets_its_key_kept` and `full_disks_keep_only_so_many_keys_of_deletes_that_free_nothing` in `crates/node/tests/rules/quotas.rs`.
