# An emptied registry forgot a revoked node's trail

## Symptom
A known issue of 0.7.0. After `recover --accept-empty`, the export left out a revoked node's reads, and reported no gap.

## Cause
The heads are only in the registry, and a revoked node sends no trail. The revocation itself comes back with the key nodes' view.

## Fix
After a recovery, the export reports one `gap` for each revoked node that has no head and no copy. It leaves out those whose revocation is in the admin log, since the registry would then know of a trail.

## What stays
A revoked machine that never joined gets that gap too, if the registry has lost its revocation. A node that was only removed leaves nothing in the view, so nobody knows that it had a trail, unless a steward has that.

## Test
`autoscaled::a_revoked_nodes_trail_that_an_emptied_registry_has_forgotten_is_a_gap`.
