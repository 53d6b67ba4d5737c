# `app restore --between` freed a client that was revoked at another time

## Symptom
Found by a model, as a tester of 0.5.0. After 20 quick restorations, undoing a mistaken list by its time in the admin log also restored a client that was revoked 16 s earlier. The log's own time for that client found nobody.

## Cause
An entry had one date for two jobs. It orders the entry after earlier restorations, so that a recovery can merge views, and is moved on by a second for each. It was also taken for the time.
Repeated revocations, a recovery's `outdate` and a `time set` move it too.

## Fix
From format 6 a revocation carries its time in the log, and an entry keeps the earliest and the latest of those. A restoration takes an entry only if both are in its span.
That also ends a documented limit: a hostile admin who repeated a thief's revocation could have it undone with their list.

The two times are stored beside a leaf's packed entries, and only where they differ from the ordering date. So older views keep their bytes and hashes.

## What was not done
Mapping the span through the log needs no format, but can't work: two orders can get the same ordering date, and the log has only a hash of a long list.

## Cost and what stays
About 18 more bytes for each entry whose dates differ. Revocations from before the raise have only their ordering date.

## Test
`trust::a_restoration_by_time_frees_only_those_whom_the_log_has_revoked_at_no_other_time`, in the registry's rules.
