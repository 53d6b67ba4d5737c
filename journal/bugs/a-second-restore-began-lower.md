# A second restore began below the first

**Found by** a model, as a tester.

**How it showed.** A restored cluster had a power cut or a recovery, and was lost before its first backup. The same backup was restored again, and new writes got lower versions than clients had seen.

**Cause.** Only the clock put one restore above another, and a recovery leaps as far as the clock goes in three days.

**Fix.** A restore notes its era in a file beside the backup, and the next skips as many eras from there as from the backup's own.
No rule by the clock alone can do it: a cluster may be recovered at any moment, and there are only 8,192 eras. So a restore from a copy without that file is still a known issue.

**Why no fix can cover that.** Take two cases with the same copy of the backup, the same shares and the same clock. In one there was no earlier restore. In the other, one ran a second ago on another machine, and has been recovered any number of times.
The command sees the same in both, and so begins at the same version, about where the earlier one began. Only a record outside the backup tells them apart, and the note is that. Refusing without a note would refuse every first restore.

**Cost.** Each repeat of a real restore uses up as many eras as a restore of a restored cluster. Drills leave no note.

**Test.** `a_second_restore_begins_above_the_first_ones_recoveries` in `crates/kedge/tests/backup.rs`.
