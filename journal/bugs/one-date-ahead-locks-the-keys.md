# One wrong clock took an app's idempotency keys until its time came

**Found by** a model tester of disks and time.

**How it showed.** An instance whose clock was a year ahead made 100,000 keyed writes. Three hours later, the app's other instances got 429 for each new key.

**Cause.** A key lasts by its writer's clock, since every server's may be behind. The search for misdated keys needed two of the app's writes 15 minutes apart, under one sequencer.

**Fix.** A key whose end is far off also records the cluster time at which it began. When an app is short of keys, a dated write starts a search for those that began over 75 minutes ago by both that
writer's clock and cluster time, and whose end is far off by both. The extra hour is what hosts may have held the time back, as for secrets.

**What was weighed.** Ending such a key by cluster time alone is simpler, but would erase it at once when servers that were behind catch up.

**Cost.** A few bytes for each such key. Those that 0.3.0 made still need the two writes.

**Test.** `lifetimes::keys_from_a_clock_that_was_ahead_make_room_once_they_are_old`.
