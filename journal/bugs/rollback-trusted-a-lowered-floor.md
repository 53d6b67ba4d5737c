# After a time that was set back, a rollback changed nothing and exited with 0

**Found by** a model tester of the fixes to `rollback`. The fault came with them.

**How it showed.** The key nodes restarted after a bad deploy. The time was set back, any app wrote, and the time was mended.
`rollback` then left the bad password, although its history showed the overwrite.

**Cause.** Any block with an earlier date lowered the time from which a node claims to know every change. That was meant for a
replay. The command believed the claim, and did not look at the history.

**Fix.** Only the first write lowers it, and only if the time has not gone back. The command also checks the claim: if a history
shows a change that the nodes don't, it goes by the histories, says so, and exits with 3.

**Cost.** None. A node that started while the time was set back [still claimed too much](rollback-across-a-correction.md).

**Test.** `only_a_replayed_write_lowers_the_floors_date` in `crates/service/src/history.rs`. The command's check has no test of its own.
