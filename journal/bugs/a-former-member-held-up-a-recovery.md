# A former member held up a plain recovery

**Found by** a model, as a tester. [The wait for shut disks](a-recovery-passed-over-a-shut-disk.md) had caused it.

**How it showed.** A node was removed, the power failed, and the node ran on, turned away by a cap. A later `recover` asked for `--accept-loss`, although every member was whole.

**Cause.** A node that lost its slot on its own branch has stored nothing that the branch lacks. But after a cold start no view said on which branch that had happened.

**Fix.** The view notes the last 256 nodes to lose their slots, each with the epoch.

**Not done.** Believing the node's mark in place of its log. That needs no format, but a power cut can take the mark's last second, so it would trade a wait for a loss.

**Cost.** Up to 6 KB in each view, at format 6.

**Tests.** `a_node_removed_before_a_cold_start_holds_up_no_recovery`. `a_plain_recovery_waits_for_a_shut_disk_but_not_for_an_empty_one` had rested on this bug, and now removes its node after the cold start.
