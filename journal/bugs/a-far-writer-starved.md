# A far writer starved beside near ones that made the same write

**Found by** two model testers, in the fix for [Python's repeats](pythons-repeat-had-another-key.md). Release 0.7.0 had it only for an agent's writes without a key.

**How it showed.** With no fault, a worker 140 ms away never got a lock that a near one took ten times a second and left free most of the time: 0 of 18 tries. Of 20 far puts and deletes of a busy flag, 8 ran out of time.

**Cause.** The sequencer refuses a write if the same one has been decided since its birth, and the name has changed after that. Its caller then sends it under a new birth, which is two round trips old when it arrives. The near worker had always been there again.

**Why someone must wait.** A far write and a held one look the same to the sequencer. Only the caller can say that it still waits, and that answer can be held too. So if the same write and a change are both acknowledged while it travels, it must be refused.

| Option | Verdict |
|---|---|
| Tell callers apart, by certificate or process | A repeat may come from any process, and a fleet shares certificates |
| Apply a write that is only milliseconds old | A server's clock would decide a promise, and a killed program repeats at once |
| Count the far write as done just before its twin | Two puts would share a version, and a lock would still never be won |
| Hold back the change after the twin | The far worker would always find the lock taken |
| Refuse the twins for a while, and let them ask again | One far writer passes in each two round trips, so eight at once would run out of time |
| Keep the twins waiting until the far one is back, and decide all in a row | Built |

**Fix.** A write that is sent anew names its *series*. If it is overtaken again, the sequencer keeps the same writes waiting until that series is back, or for 500 ms. It decides those that it waited for first. The rule that refuses is unchanged, so no clock decides more than a delay.
A first refusal makes nobody wait, since it mostly means only that the lease was a second old.

**Cost.** Format 8. The far write takes five round trips, and near ones that are the same wait for two. The limit stays under the second after which a waiting write counts against the sequencer. So a writer that needed over 500 ms to come back [could still starve](a-very-far-writer-starved.md). The far worker then took the lock in 14 of 16 tries, and found it held in the others.

**Tests.** `the_same_writes_wait_for_those_that_were_overtaken_twice_and_the_first_of_those_wins` and the two after it, and `a_write_that_was_overtaken_twice_gets_the_lock_before_one_that_came_meanwhile`.
