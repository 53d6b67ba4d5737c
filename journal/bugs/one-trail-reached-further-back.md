# One trail reached further back, and `audit unused` believed it

## Symptom
Found by a model, as a tester of 0.7.0. A node was off at the first `audit export --since --cursor`. `audit unused` later named a secret that had been read, and exited with 0.

## Cause
Only a cursor's first run heeded `--since`. The second printed that node's whole trail, and `unused` takes the oldest line for the start of all. A first run that was killed, or a node that returned after it had left, would have done the same.

## Fix
The cursor keeps that time. It holds for each trail until that has been read from its own node, so that setting the cluster's time back hides nothing later. It is stored with each trail, since earlier releases refuse a new field elsewhere.

## What stays
A file that an earlier release has written can still mislead. Begin a new one.

## Test
`autoscaled::a_node_that_was_off_at_a_cursors_first_run_gives_nothing_from_before_its_since`.
