# An export took a silent node's trail for absent

## Symptom
Two cases, found by models as testers of 0.5.0.
- With a node down during the export, `audit unused` listed a secret that had just been read there, and exited with 0.
- While a node was dropped for its silence, the export said that its trail was "cut off", which is the sign of tampering.

## Cause
"Unknown" had no place in the exported lines. It was only an exit code, which `unused` never sees, and only for nodes with a slot.

## Fix
The export prints a `silent` line, and with a cursor a `caught_up` line later. `unused` exits with 1 while a node's last line is `silent`.
From format 6 the registry names its dropped nodes, and one with unread records is silent until it returns or is removed.

Listing dropped nodes as `absent`, as suggested, needs no format. But `app usage` reads that list too, and would fail for ever after any node's death.
A line for every node at every run was left out as well, since a run with nothing new prints nothing today.

## Cost
A dropped node that is dead for good, with records that were not exported, now gives exit 5 until it is removed. Before, it gave one gap.

## Test
`export::a_dropped_node_is_silent_until_it_returns_or_is_removed_and_unused_knows_of_it`.

## What a second tester found
- **New:** the cursor's new field made 0.5.0 refuse it after going back. It is now inside each node's entry, where 0.5.0 passes over it.
- **New:** a paused node was called `caught_up` once it was dropped. It now stays silent: `a_silent_node_has_not_caught_up_by_being_dropped`.
- Any later record ended a silence, which is wrong for exports by `--since`. That now holds only for a silence from before the time asked about.
- **New:** a silent node with no records was never asked about after its removal, so its silence never ended.
