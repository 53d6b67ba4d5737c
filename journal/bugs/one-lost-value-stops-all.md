# One value that no disk had stopped every app for good

**Found by** a model tester, from the project's own records, which called it a true loss.

**How it showed.** One bit of an overwritten value was altered on each disk, or on the only disk that had it. Every app's reads and writes got 503, the delete too. `recover` waited for ever, and stopped derives as well.

**Cause.** A node that lacked a value was not whole, so it neither sequenced nor counted among the members that had stored a block. With no whole node, nothing could change the state, not even to drop that value.

**Fix.** When peers fail to give a value, the node asks every member for all that it lacks (`catch_up/losses.rs`). Once a majority, itself included, lacks them all, it writes them off and counts as whole.
That decides nothing for good: reads of those values fail, the node asks for them twice a second and searches its own segments, and a disk that comes back mends everyone. So it needs no order and no new format.
Three things guard the last copy. A value that the registry may still carry is not written off before the carried blocks have been tried, since an ack would let the registry drop them. A span from a peer
that lacks a value keeps the place of the asker's own. And a state that was set aside before a copy stays while values are lost.

`status` shows the nodes, and from format 4 the count and a few versions with their apps. From format 4 a backup goes on too: it saves those versions as destroyed, its label says how many they are, and
the backup after it is a full one. An older label could not say so, so before the raise a backup still fails.

**What was weighed.** Waiting for every member would let one dead node stop the rest. Having the sequencer mark the value as destroyed would make a passing outage final.

**Cost.** After such damage, writes stop for a second or so, and for some more if a member is silent.

**Tests.** `node/tests/rules/outages/losses.rs`, `sim/src/disk_faults.rs`, and `a_span_that_lacks_a_value_does_not_cost_the_one_that_is_here`.
