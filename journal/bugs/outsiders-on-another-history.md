# Backups, exports and restores trusted versions from another history

**Found by** model testers of backups and of the operator's tools, on real processes.

## How it showed
- Every machine went back to a snapshot, and the cluster gave the same versions out again. `backup --after` called the new writes unchanged, and the chain verified as whole and restored the lost values.
  `audit export --cursor` left the new writes out, with exit 0.
- Two restores of one backup began at the same version, so a stale `If-Match` overwrote another client's write.

## Cause
A version was taken for a name. Within an era it is one only while the registry never goes back, and a restore chose its era from the backup alone.

## Fix
At format 4 a backup's label has its block's place in [the registry's history](../name-the-registrys-histories.md), and an increment is made only if the present view descends from it. Otherwise the backup is a full one.
An export's cursor keeps the list of branches. If the present history left it below the highest version shown, the export reports a gap, and shows the later versions again.

A restore's first version also rises with the admin's clock. Whole eras from the clock would not do: there are only 8,192, and two restores may be seconds apart. So three days make an era, and the seconds fill the lower half of its versions.

## What remains
A restored cluster that was recovered can be above a second restore from the same three days, and a wrong clock can put any restore lower.

## Cost
The first backup after the raise is a full one. Each restore uses at least 512 of the 8,192 eras whose versions JSON holds exactly.

## Tests
`no_increment_follows_a_backup_of_another_history` in `crates/node/tests/rules/backups.rs`, `versions_repeat_only_on_a_history_that_left_before_them` in `crates/core/tests/branches.rs`, and the test in `crates/kedge/src/operator/restore/cluster.rs`.
