# An excuse came back with a view

**Found by** a model's test of unchecked promises, on real processes of 0.7.0. 0.6.0 had it too.

**How it showed.** A `node remove --accept-loss` had to wait, and was cancelled. That node then stored a write, and was off after a power cut. The other servers went back to while the removal waited. A plain `recover` said "Done", and the older value was read.

**Cause.** A cold start clears that flag in the running view. A recovery adopts another view, which still had it, and its roll call heeded it. An accepted loss sets the same flag on plain removals that wait.
The standing excuse had the same flaw, which nobody had reported: the recovery read it from the adopted view.

**Fix.** The leader clears the flag in the view that it proposes to adopt, so no format changes. The standing excuse counts only if the registry's own view has it, and nothing shows that the registry has gone back. A fenced node now keeps trying to read its log in every plain recovery.

| Option | Why not |
|---|---|
| Clear the flag when the adoption is applied | Replicas of 0.7.0 apply the same log, so it would need the raise |
| Never heed the standing excuse in a recovery | `recover --dead` with a region off would need an accepted loss, although a cold start from the same disks serves |
| Heed it if the registry's own view has it | That view is then known to be old, so its excuse may have been cancelled like any other |

**Cost.** Under the standing excuse, a recovery of old or empty replicas waits for members that are off, or takes `--accept-loss`. Nine older tests had used the excuse to recover without a member. They now start it, or recover a registry that has not visibly gone back.

**Tests.** `a_cancelled_excuse_does_not_come_back_with_a_view`, and the two after it.
