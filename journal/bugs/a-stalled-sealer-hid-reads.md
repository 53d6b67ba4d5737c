# A host that stalled the sealer could hide any length of reads

## Symptom
Found by a model, as a tester of 0.5.0. It paused one thread for 20 s, and killed the node. A hundred reads had no record.

## Cause
Nothing tied serving to sealing.

## Fix
Each log knows the cluster time of its oldest record that no reported head covers. Past 2 s, a read wakes the sealer and waits for it, and after a second gets 503. A read needs a confirm, so the node's own clock can't hold that time back.

## What was not done
**Refusing at once.** Every pause of the whole process, and every leap of cluster time, would then fail a few reads.

## Cost and what stays
Two loads for each read. Not timed. A kill still takes up to 3 s of reads, and the counts of derives. `verify` names the chain and exits with 0, as after any crash.

## Test
The trail's `a_stalled_sealer_leaves_its_records_overdue`.
