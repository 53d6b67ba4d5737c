# A client told its time, and it was ignored

**How we knew.** With the servers 10 minutes ahead, a model tester got 404 for a live secret with each of these headers:

- `Date: Fri, 08 Jan 2027 10:41:01 -0000`, which is what Python's `formatdate()` gives.
- `Date: Fri, 8 Jan 2027 10:41:01 GMT`. A formatter that does not pad the day would lose the veto on nine days of each month.
- `Kedge-Time` with no `Date`.

**Cause.** Only HTTP's three strict forms were read, and any other counted as no date. That was the safe side while a date only allowed erasing. With the veto it no longer is.

**Fix.** The dates of e-mail are read too, as RFC 9110 encourages, and so are RFC 3339's. `Kedge-Time` stands in for a missing `Date`. Nodes and the agent share the function.
Refusing every other `Date` with 400 was the alternative. It would stop programs that work today, for secrets without lifetimes too, so such a date is still ignored.

**Test.** `a_date_header_vetoes_every_kind_of_plain_read`.
