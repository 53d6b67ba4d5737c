# An export went by its first look

## Symptom
Found by a model, as a tester of 0.7.0:
- `root replace` during an export gave a false `gap`, "the registry has gone back".
- A leaver that returned during an export was called killed.
- A run between a node's removal and its stop made that cursor skip the node's last reads.

## Cause
The command took the keys and the members at its start, and read files that were newer. It fetched a copy once for each end that the registry gave, but a removed node hands over until it stops.

## Fix
It asks for a trail's keys once it has the files. Before it calls a chain unclosed that had no head at its start, it asks whether that node has returned. It fetches a copy again whenever a steward has another number of bytes. At format 7, where stewards don't say that, it fetches it for a minute after the end.

## What stays
A node that was removed and still runs is `unclosed` in that run. It has been cut off, and nobody can know yet whether it will stop in order.

## Tests
`autoscaled::neither_a_new_key_nor_a_leavers_return_during_an_export_is_a_loss` and `a_copy_that_grows_after_its_trails_end_is_fetched_again`.
