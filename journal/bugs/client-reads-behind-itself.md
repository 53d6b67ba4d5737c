# A running client read behind its own write

**Found by** a model tester of the promises, on real processes.

## How it showed
Every server went back to a copy of its disk while an agent ran on. The agent gave the old password, at once or as soon as empty blocks had passed its last lease.

## Cause
The library compared only its leases' epochs and heights, which a rolled-back registry counts up again.

## Fix
At format 4 a node refuses a lease to a client whose last one is from a [branch](../name-the-registrys-histories.md) that this history dropped. That protects old clients too.
Snapshots of running servers can leave the epoch as it was. So when the epoch leaps, the new library asks again with the highest version that it was given, and the end of its branch must cover that.
Only a recovery that accepted a loss excuses it.

A watch's `through` is not counted, since it can echo a cursor that the caller made up.

## Cost
One more lease request for each client after a cold start. Older clients' reads and writes fail until their next renewal, at most 2 s. A client that has seen a lost history is refused, keys included, until it restarts or the admins accept the loss.

## Tests
`crates/core/tests/branches.rs`, `crates/front/tests/rules/branches.rs`, and `a_lease_from_a_new_branch_is_taken_only_if_that_has_what_the_client_wrote` in `crates/client/tests/faults.rs`.
