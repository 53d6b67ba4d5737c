# Sweeps of expiries slow other apps, and make none late

**Found by** a model tester, from the project's own records. **Not a broken promise, so nothing was changed.**

**How it showed.** No admission counts a sweep. On real machines, one app's flood of writes that expire raised the others' p99 to between 443 and 526 ms, from 108.

**Why it stays.** The promise is that the others stay on time, which for a read or a write is 2 s, and derives don't share the protocol's thread. A sweep is [bounded](expiries-make-too-large-a-block.md), whatever has expired.

Five nodes on one busy machine took the same flood twice for 8 s, from 40 connections, once with lifetimes of a second. The other apps' 69,299 requests were all on time:

| The flood's writes | Others' p99: derive | Read | Write |
|---|---|---|---|
| Stay | 36 ms | 148 ms | 376 ms |
| Expire | 31 ms | 162 ms | 394 ms |

That is one run. Smaller and more frequent sweeps might shorten the waits on many machines, and were not tried.

**Test.** `expiries` in `testing/workloads/abuse.toml`.
