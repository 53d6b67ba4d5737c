# A guard that was given up barred every later replica

**Found by** a model tester of the disks' keys.

**How it showed.** Two nodes were paused while `--accept-loss` gave up an `admin set`, and then followed. The admins replaced the replicas one by one, `status` said SAFE, and with the last the cluster was down.

**Cause.** A process held its replicas to every guard that it had ever been shown. That of the given-up admins admits no replica that the true ones name.

**Fix.** A guard binds while it is in the node's view, or while the process has keys under it. Once a checked, current view lacks a guard that the disk's note does not need, the node closes its store, forgets those keys, and opens it again.
That also ends a guard that came from a glimpse of the wrong registry disks.

**What I rejected.** Ending the guard and keeping its keys. A replica that it bars could then steer a process that can still open what it guards.

**Cost.** Such a node reads its disk once more. Not timed.

**Tests.** `a_guard_of_another_history_is_dropped_with_its_keys` in `node/tests/rules/branches.rs`, and `a_guard_binds_as_long_as_…` in `server/src/node/guarding.rs`.
