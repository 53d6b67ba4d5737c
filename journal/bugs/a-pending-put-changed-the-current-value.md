# A pending put changed what belongs to the current value

## Symptom
A put of `AWSPENDING` made a token with a lifetime last for ever. Afterwards `previous` gave the current value, or with one version kept the pending one. After a `destroy` of the current version, the pending value was served to all.
A model found it, as a tester, on 0.5.0.

## Cause
The sequencer took the agent's three values for three puts. `previous` went by position, also across a gap. The agent took a secret with no current version for a new one, whose first version AWS does make current.

## Fix
If the last two values are the current one, the sequencer keeps the lifetime, and stores the previous value in the middle. If there is none, it skips that number, and `previous` crosses no gap.
Watchers get one change, where they got three, one of which had the pending value's version. The agent refuses a pending put while the current version is destroyed.

## Cost
A rotation copies the previous value too. At format 5 no number is skipped, since a node of 0.5.0 would give the pending value. So there `previous` gives the current value if the secret had only one.

## Tests
`node/tests/rules/lifetimes/stages.rs`: `a_pending_put_is_one_change_and_leaves_the_lifetime_and_the_previous_value`. `test_a_pending_value_is_never_the_previous_one` expects the former value again. `test_a_destroyed_value_has_no_copy_and_no_pending_heir`.
