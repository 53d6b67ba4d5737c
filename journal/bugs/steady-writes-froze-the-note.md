# Steady writes froze a key node's note

**Found by** a model that tested the fix of [the late mount](a-late-mount-ended-the-roll-call.md) under load, which nobody had done.

**How it showed.** With syncs of 10 ms or more, the note stood still for as long as writes came. Old replicas and late volumes then served a value from 8 s before, with no admin's step.

**Cause.** After a sync the node looked up the synced block's header, and found none once a later block was applied. With carried blocks that is every time. It took "not found" for "nothing to note". The rule tests wrote one block and waited.

**Fix.** The ledger keeps that header from when the sync begins.

**Cost.** One copy of a header for each sync, and at most one more hash. **Test.** `it_follows_the_syncs_although_later_blocks_are_applied_during_each`.
