# A watch skipped its first changes after a lapsed lease

**Found by** a model tester of behaviour under pressure.

**How it showed.** Watches that began during a registry outage started with a later change, or got "a watch has this id already".

**Cause.** The library threw away a first reply that came while its lease had lapsed, and asked again under the same id. The
node's first watch went on, and its next reply was taken for the retry's first.

**Fix.** A watch whose reply is thrown away gets a new id. Whatever comes under the old one is cancelled.

**Cost.** None.

**Test.** `a_first_reply_that_came_without_a_lease_is_not_skipped` in `crates/client/tests/watches.rs`.
