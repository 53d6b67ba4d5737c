# Revocations in a row took half a second each

**Found by** a shock test that revokes 10,000 instances, and no longer got that far. A fix had caused it.

**How it showed.** Six admins' loops gave 12 orders a second, where release 0.3.0 gave 53 on the same busy machine. Each took 500 ms almost exactly.

**Cause.** An order is now [done only once key nodes have saved it](done-before-it-was-saved.md). The sync was the first suspect, and costs little. But a node let 500 ms pass between two saves of a view that differed only in revoked clients, from when nobody waited for that.

**Fix.** The pause is only as long as the list needs at 4 MB a second, and its end wakes the node. With 8,000 revoked that still doubled an order's time, so the first 256 KiB, which cost little beside the sync, count for nothing.

**What is left.** With a million revoked clients that is 4 s for each order in a row. The order holds at once, and only its command waits. A file of clients is one command.

**Cost.** Six loops now give 110 orders a second where 0.3.0 gives about 160, in one run side by side on a busy machine. During a storm of revocations a node rewrites a short view as often as its disk allows.

**Test.** `revocations_in_a_row_are_saved_without_a_pause` in `node/tests/rules/saving.rs`.
