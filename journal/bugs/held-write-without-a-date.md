# A held write applied again if it had no `Date`, or a new one

**Found by** model testers, in the fix for [a held write](held-write-applies-again.md).

**How it showed.** A keyed write waited at a suspended node, and its repeat succeeded elsewhere. Once other writers' clocks had let its key be erased, the first attempt applied too.

**Cause.** Only the first attempt's `Date` told a stale repeat from a new write.

**Fix.** Two independent ones, and neither needs a new format.

- *The key stays.* An app's newest 10,000 keys are never erased, however old they are. A held repeat of one gets the first answer, wherever it was held and whatever its date.
- *The connection tells the age.* A connection that idles for 75 s is closed, so one that was silent for five minutes of cluster time has been held. A plain write waits for a confirm, which brings
  that time. A keyed one then gets 504, and the connection is closed. The mark is for good, since a host could otherwise hand over a read first.

**What was weighed.** A Bloom filter of erased keys is smaller, but it fills, and a false match would refuse a new write at every retry. Going by a connection's *whole* age is proof even against a host that hands
over pipelined requests one at a time. But a busy app erases keys 15 minutes after they began, so each of its lasting connections would get a 504 that often.

**What is left, and why.** The app must have made 10,000 newer keys, and the repeat must bear no `Date` of its first attempt. It must also be held where no connection shows it: in front of an agent or a proxy,
or behind other requests that a host doles out. Such a request has the same bytes, on as fresh a connection, as a new write with a new key. Only a memory of the key tells them apart, and a bounded memory
must at some point be the same after two different keys. So a cluster can only refuse *all* undated keys, or remember without bound. A client closes the gap by sending the first attempt's `Date`, as the libraries do.
`lifetimes::known_issue_an_undated_repeat_applies_again_once_newer_keys_have_taken_its_place` shows it. Keys that 0.3.0 erased are gone too.

**Cost.** Up to 10,000 records for each app that uses keys, which is a tenth of what it may hold anyway. After cluster time leaps by five minutes, each open connection's next keyed write gets 504 once. Not measured.

**Tests.** `lifetimes::a_held_repeat_of_one_of_the_newest_keys_is_known_whatever_its_date`, and the front's `held::a_keyed_write_is_refused_if_its_connection_was_silent_for_minutes`.
