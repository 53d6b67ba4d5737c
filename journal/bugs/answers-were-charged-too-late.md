# Long answers were charged only once they were ready to send

**Found by** a model tester of overload.

**How it showed.** One read-only client kept many listings, or reads of many secrets, in flight. A node grew by 400 MiB a second until it aborted.

**Cause.** An answer counted in its app's memory from when it was handed to the socket. Before that it could wait twice, uncounted: a long listing
pauses between its parts, and a large read waits for the one thread that writes JSON. Any number could wait at once.

**Fix.** `service/src/client/reads.rs` returns each long answer together with the memory that it holds, for every interface. A listing takes the most
that it could need before its first part. A query is begun only if there is room for the largest, and holds its real size from the step that makes it.

**Not taken.** Charging a listing part by part. The listings of one connection advance in turn, so all would run out before their ends, and none
would be answered.

**Cost.** An app that is within 3 MB of its share gets 429 for a query that might have fitted. About 18 listings of 20,000 names can be under way on a thread.

**Tests.** `front/tests/rules/memory.rs`. Without the fix the process grew by 2,015 and 454 MiB.
