# A damaged value in the very last block stopped all reads and writes

**Found by** a model developer, by chance, in a test of another fix.

**How it showed.** All nodes stopped just after a write, and that write's value was damaged on every disk. No node reached the anchored head again.

**Cause.** The note that a block is applied is synced only with the next block. A start replays an applied block from its frame, whatever its values. But one that was merely stored had to be read whole, or was dropped.

**Fix.** A start keeps such a block's frame. It is never acknowledged or given to a peer, and a whole copy replaces it. If it leads to an anchored head and none has come for 2 s, the node applies its records,
as a replay would have. The header's hash and the digest check them. The value is then missing like any other, and is written off only by a majority's word, and not while the registry carries the block.
Until the node knows the head, no checkpoint may leave the block behind.

**A recovery did not hear of such a block,** as a model tester then showed. With the other holder away, `recover` went on without an acknowledged write, and said that nothing was lost. The node now shows it as its tip:
`outages::losses::a_recovery_is_shown_a_last_block_with_a_damaged_value_unless_it_is_cut_off`. A block that its file ends in was never synced, and is dropped. One with a hole from a power loss can't be told from a damaged one, so a recovery
may keep a write that was never acknowledged, with its value lost. Not counting that disk instead would have stopped recoveries after ordinary power losses.

**What was weighed.** Applying it at once would give up its receipts and audit records after each torn write, which peers have.

**Cost.** None without damage. The node can't recognise retries from before that block, and refuses them, as after any jump.

**Tests.** The simulator's `disk_faults::a_value_that_is_lost_from_the_very_last_block_stops_only_its_own_reads`, and the store's `damage::a_stored_block_with_a_damaged_value_is_kept_and_costs_only_that_value`.
