# A cache hid a write that applied after its 504

**Found by** a model, as a tester of the clients.

**How it showed.** The network held a put, which got 504. The advised read cached the old value, the put applied, and its writer got the old value for an hour.

**Cause.** The entry was cleared once, when the agent gave up.

**Fix.** Such a name is never cached again. The agent keeps 16 bits of a hash of each, so their number is bounded.

**Not chosen.** A time after which to cache it again: a paused node can send a write on at any time.

**Cost.** Until the agent restarts, reads of that name go to the cluster, and so do those of one in 65,536 others.

**Test.** `a_secret_is_not_cached_while_a_write_of_the_agents_may_yet_apply` in `crates/kedge/tests/late_writes.rs`.
