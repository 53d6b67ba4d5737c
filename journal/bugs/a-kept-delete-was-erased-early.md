# A kept delete was erased as soon as the time was mended

## Symptom
Cluster time was 25 hours behind. A delete under `--keep-deleted 1d` was erased by the first write after `time set`.
A model found it, as a tester, on 0.5.0.

## Cause
Both clocks had to pass the end, but cluster time alone dated the start.

## Fix
The start is the later of cluster time and the deleter's clock. For a delete with no date, what `time set` has added since does not count as time kept.
A lifetime is refused when the clocks differ that much. A delete is not, since it may be of a leaked password.

## Cost
A deleter's fast clock, or a correction, keeps a secret for longer. `--keep-deleted 0s` erases whatever the dates are.

## Tests
`node/tests/rules/lifetimes/bin.rs`: `a_delete_while_cluster_time_is_behind_is_kept_for_its_whole_time`.
