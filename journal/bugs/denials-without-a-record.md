# Some denied requests left no record, or one without a name

**Found by** a model's review of the code (the timeline), and a model tester (the read).

**How it showed.** A `rollback` without the right to watch left nothing in the audit trail. A refused `kedge read NAME` or `kedge exec` was recorded without the name,
so `audit find --name` missed it. Reading the code for the fix showed two more: a denied query for an app's settings, and an HTTP watch that lost its right while it ran.

**Cause.** Denials were recorded in five places. The general one went by the request's *metric*, and skipped gets, puts and deletes, which were taken to have records of their own.
Nearly every query counts as a get, so each new query escaped until someone remembered it.

**Fix.** [`Client::answer`](../one-way-for-a-request.md) passes every error to `record_denial`, which matches on the request with no wildcard arm.

| Denied | Record |
|---|---|
| A get, a history, or each name in a read of many | `get`, forbidden. 0.4.0 reads it |
| A write, or a use of a named key | Its usual record, forbidden |
| All else | `Denied`, which from format 5 has the prefix, path or key |

A denied read of 1,000 names now makes 1,000 records, so it is charged 1,000 reads, as it would be if it were allowed.

**Rejected.** Putting the name into the reason's text needs no new format, but `audit find --name` could only find it by parsing a sentence.

**Tests.** `front/tests/rules/denials.rs` sends every kind of frame and every HTTP operation as a revoked client and as one with a narrow role, and reads the sealed trail.
It counts the kinds from the decoder and from the OpenAPI file, so a new kind fails it until it has a case. The test does not cover HTTP/2's grouped derives.
