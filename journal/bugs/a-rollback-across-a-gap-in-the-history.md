# A rollback restored a value that was never current

## Symptom
A secret got a value with the stage `AWSPENDING`, which was never made current, and later ten more puts through Secrets Manager. `kedge rollback` to a time before those ten
wrote the pending value, and exited with 0. It was found by reading what the new writes leave in a history, and trying the older commands on that.

## Cause
A rollback takes the last kept version that is dated before its time. That was right while a history only lost its oldest versions. Secrets Manager keeps a version that has a stage
while later ones go, so the history was 2, 5, 6 and so on. Version 4 was the one to restore, and 2 was taken for it.

## Fix
A version counts only if the next kept one has the next number. Otherwise the secret is reported as `lost`. This replaces two tests for whether the oldest number is 1, which were the same rule for a gap at the start.

The price is that a staged version which really was current then is reported as lost too, since the date of its successor is gone. `kedge get --version` still reads it.
The nodes' recent changes have a hash that could tell, but only for as long as they reach back, and it would be a second rule.

## What stays
`?version=previous` also goes by position, so after a pending put it gives the pending value. Nodes can't tell that from an overwritten one, since only the agent reads the stages.
Copying the previous value as well would mend it, but a rotation would then take four of the ten kept versions, and watchers would hear of one more put. It is a known issue.
