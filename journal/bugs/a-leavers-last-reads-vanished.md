# A leaver's last reads vanished, or its old ones failed every export

## Symptom
Found by a model, as a tester of 0.5.0. A read just before an orderly leave was neither exported nor missed. And `export --since` called a long-gone node's trail cut off.

## Cause
The leader took heads four times a second, and only from slots. Heads have no time.

## Fix
The leader remembers a parting node's head until its next turn. From format 6 the registry notes when each node lost its slot, and an export of a later span does not miss it.

## Cost and what stays
Nodes that left before the raise count as leaving at it. A leaver's last records are still only on its own disk: the export now names that gap.

## Test
The registry's `a_leavers_last_audit_head_outlasts_its_slot`, and `open_trails::a_node_that_has_left_fails_no_export_of_a_later_span`.
