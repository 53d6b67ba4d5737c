# A closed trail began another chain

## Symptom
Found by a model, as a tester of 0.7.0. Nodes left while the root was replaced, and exited with 0. Every later export said that their trails were cut off.

## Cause
A new key begins a new chain, whose first record names the last. That happened after the close too, so the registry anchored a record that was never handed over.

## Fix
A closed trail begins no chain unless it has a record to put there. It costs nothing.

## Test
`trail::a_closed_trail_begins_no_chain_for_a_new_key`.
