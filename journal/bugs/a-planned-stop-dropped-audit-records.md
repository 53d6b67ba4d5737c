# A planned stop on a full disk dropped audit records

## Symptom
Found by a model, as a tester of 0.5.0. The node had served reads whose records waited in memory, and exited with 0.

## Cause
Only the store could use the ballast, and the stop waited one second whatever came of it.

## Fix
A stopping node frees as much ballast as those records need, and waits up to 10 s. If they are still unwritten it says so, and exits with 1.

## What was not done
**Refusing reads while the disk is full.** The manual promises that they go on.

## Cost and what stays
Such a stop takes longer. Whatever fills the disk can take the freed room first.

## Test
`open_trails::a_planned_stop_waits_for_the_records_that_wait_for_room`.
