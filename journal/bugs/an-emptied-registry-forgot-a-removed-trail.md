# An emptied registry forgot a removed node's trail

**Found by** the fix for [a revoked node's](an-emptied-registry-forgot-a-revoked-trail.md), which left it as a known issue.

**How it showed.** After `node remove` and a later `recover --accept-empty`, the export left out that node's reads, and reported no gap.

**Cause.** That fix took a removal to leave nothing in the view. But the view names the last 256 nodes that have left, for recoveries.

**Fix.** A recovery notes those that its own view lacked. The export asks for them, and reports one `gap` for each that has no head and no copy, once every steward has answered. If all 256 were news, one more `gap` says that there may be others.

| Not taken | Because |
|---|---|
| Reading the view's list at each export | Later leavers push the forgotten ones out |
| A field in the answers that the export already gets | Commands of 0.7.0 could no longer read those |
| One gap after every such recovery | It would also come where stewards have every trail |

**What is left.** A joiner that never served gets that gap too.

**Cost.** One field and one call of format 8.

**Test.** `a_removed_nodes_trail_that_an_emptied_registry_has_forgotten_is_one_gap`. No test reaches the gap for more than 256.
