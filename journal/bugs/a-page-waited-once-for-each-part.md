# A page waited for the disks once for each part

**Found by** a model that checked its record of clients' requests under slow disks, on real processes.

**How it showed.** With syncs of 0.15 s, and another app writing steadily, a list of 19,900 secrets took 6 to 8 s, and `kedge list` always failed. So did `kedge read` of 3,000 secrets under steady batches. An error could come after 6.7 s.

**Cause.** Nothing is shown before its block is marked. A list awaited that after each 1,000 names, and a page of changes after each name. Each wait let a newer block in, for which the next part waited. No such wait looked at the request's deadline.

**Fix.** An answer keeps its parts' permits, and awaits their marks together at its end. Every request's wait for a mark ends at its deadline.

Reading the same code showed that a page of no names awaited nothing, although it gives the state's version. The last steps of a long read could so tell of a version, or a delete, that no majority knew. Such a page now waits too.

| Not chosen | Why |
|---|---|
| Wait only for a list's first part | It rests on a second argument, that the later parts are unchanged, and does nothing for a page of changes |
| End the page at the deadline | It would still be late |
| Wait at the end for all that is applied | It would miss that the store was closed between two parts |

**Cost.** No format. A list may wait a moment between parts for the node's history of changes, which the waits for marks used to cover.

**Tests.** `crates/front/tests/rules/marks.rs`.
