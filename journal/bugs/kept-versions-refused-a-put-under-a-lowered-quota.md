# Kept versions got a put refused under a lowered quota

## Symptom
With 100 KB of current values and a quota that was lowered to 400 KB, a put of 10 bytes got 429.
A model found it, as a tester, on 0.5.0.

## Cause
A put forgave old versions only up to three quarters of the quota.

## Fix
It forgives them all if they exceed the quota, which only a lowered one allows. Dropping the cap alone would have let an app turn current values into old ones without end, since such a write adds no bytes. So old versions have a limit of their own, and can't grow past it.

## Cost
Forgiving them always came first, and let an app hold twice its quota, against the promised 1.75 times. So old versions between three quarters of the quota and all of it still count with that excess.

## Tests
`node/tests/rules/quotas.rs`: `old_versions_get_no_put_refused_under_a_lowered_quota`.
