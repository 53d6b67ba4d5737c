# A keyed write took a live lock

**How we knew.** A model tester gave a lock 200 s, restarted every server 10 minutes ahead, and asked through each interface with a right clock.
Python's `get` was vetoed, but its `put(create=True)` took the lock, directly and through the agent. A put with a `ttl` began its lifetime 10 minutes in the future.
With the servers three days ahead, both were vetoed.

**Cause.** One header had two jobs. A repeat must keep its first `Date`, or its key may have been forgotten unnoticed. The veto needs the present time.
So any write with an `Idempotency-Key` was allowed a date 15 minutes old, and all of Python's writes have a key. This was listed as a limit, because a first attempt
has the same bytes as a late repeat. But the client knows which it is sending.

**Fix.** A write's id can carry the age of its date, in one byte of 4 s steps that takes the place of a byte of the id's prefix. The library and the agent fill it from their own clock,
and a node from `Kedge-Time`, which Python now sends with writes. The veto goes by date plus age. Release 0.4.0 would find no date in such an id, so it is used from format 5.
A write that tells no age gets one minute for conditions and deletes, like any other. It keeps 15 minutes for beginning a lifetime and for an unconditional put.

| Option | Why not |
|---|---|
| One minute for every keyed write, and no age | After an outage of two minutes, no repeat of a put with a `ttl` would pass, with every clock right |
| The age alone | Programs written for 0.4.0 would still take live locks |
| One bit, for a first attempt | Clocks go wrong at restarts, which is when requests are repeated |
| The node that takes the write vetoes it | Only the sequencer knows the secret's lifetime at the write's place in the log |

**Cost.** A conditional repeat with no `Kedge-Time` gets 503 if it is over a minute late and its secret has expired meanwhile. It passes with a new `Date`.

**Left.** `known_issue_a_keyed_put_with_only_a_date_can_begin_its_lifetime_minutes_ahead`.

**Tests.** `a_keyed_write_takes_no_lock_that_only_the_servers_clocks_have_ended`, and `python/tests/test_stamps.py`, which also checks that a late repeat still passes.
