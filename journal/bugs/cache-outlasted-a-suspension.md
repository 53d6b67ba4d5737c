# The agent's cache outlasted a suspension

**Found by** a model tester of the core.

**How it showed.** An agent with a cache of 5 s was suspended for 20 s, while a password changed and its instance was revoked. On
waking it gave the old password and the key.

**Cause.** Entries aged by the monotonic clock, which stands still then.

**Fix.** They age by the clock that times leases, which runs on.

**Cost.** None.

**Test.** `an_entry_lasts_for_the_lifetime_from_when_it_was_asked_for` in `crates/agent/src/cache.rs`.
