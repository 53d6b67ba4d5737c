# 0.5.0 could not read 0.4.0's audit cursor

## Symptom
Found by a model, as a tester of 0.5.0. On a cluster that had ever started cold, each `audit export --cursor` failed after the upgrade.

## Cause
The cursor is JSON, and holds the view's branches. Those types follow postcard's rules, where names don't count and `since_5` stands in for a missing field. 0.5.0 added three fields and renamed two.

## Fix
Defaults and aliases, at no cost. The first try had only the defaults, and the test with the real 0.4.0 found the renames. No other stored JSON has these types.

## Test
`upgrade::an_earlier_releases_audit_cursor_goes_on_after_a_cold_start`, for 0.4.0 and 0.5.0.
