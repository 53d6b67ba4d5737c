# Orders that ran side by side blamed the folder

**Found by** a model tester of the operator's tools.

**How it showed.** Of orders that ran four at a time from one folder, about 6% exited with 1, and said that the folder could not note them.

**Cause.** To learn whether its note was saved, a command read the logbook again and compared. Another may have added to it. Or, by reading, overwritten it, since nothing was locked.

**Fix.** Commands take turns at the logbook, by a lock on its folder, and go by whether their own write succeeded.

**Cost.** A command that is paused in its turn holds each note of the others up for a second. They then go on without the lock, since a revocation must not wait for it.

**Test.** `orders_can_run_side_by_side_from_one_folder`.
