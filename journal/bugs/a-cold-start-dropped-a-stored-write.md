# A cold start dropped a write that members had stored

**Found by** a model, as a tester of the roll call, on real processes.

**How it showed.** The power failed just after a write was answered. The replicas and the answering node went back to just before it. The other members had stored its block, but had not heard of its anchor. They dropped it, and served the older value.

**Cause.** A cold start went on from the registry's head. Any power cut can leave a block above that, so such a block can be no objection.

**Fix.** Its writes may apply either way, so they are kept. Members name the highest version of this *tail* in their answer to the roll call. The leader picks a sequencer with the highest.
That one sends the same bodies again under headers of its own term, has them anchored at once, and only then decides writes. Reads wait for that, and derives don't.

| Other option | Why not |
|---|---|
| The registry moves its head to the longest log | That block may be on one disk. A second fault would then need an admin |
| Anchor the old blocks as they are | They lie past the end that the view gives their branch, so a node that had applied just those would object |
| Rank tails by term, as Paxos does | A later term may have sent only their start. Versions rise along a chain, whichever term sends it |

**What failed.** My first version let any sequencer send its own tail at any format, with no help from the registry. In ordinary seed 75, a read on probation found a lock expired, and the tail then renewed it.
So it needs format 6, where reads wait. A branch now also notes the time at which the registry stopped, and a block that it would have refused by then is dropped.
A model, as a tester, then lost the write by cutting its holder from its peers for 6 s: the leader passed over a holder that had failed as sequencer. It now waits, unless most members have run on without that block, which shows that it was never acknowledged.
Ordinary seed 5008969 renewed an expired secret once more. Its block was made after the cold start, beside reads, by a sequencer that then failed. The registry saw that term end, so such a block is no tail.

**What stayed in 0.6.0,** and has since been [replaced](../no-time-out-gives-up-a-member.md). A restart must end without an admin. So the leader does without a member that stops again after its answer, or has no whole state within 15 s. That loses a write only if every other disk with it went back.
If no block can be anchored for 15 s, reads begin without the members that have not answered. A tail that one brings after that [is dropped](a-late-stored-write-renewed-a-secret.md).

**Cost.** After a power cut, reads and writes wait for the slowest member to open its store, for up to 15 s. While a tail is known and nothing can be anchored, as on full disks, nothing is read.

**Tests.** `a_cold_start_keeps_a_write_that_members_have_only_stored` in the simulator's scripts, the node's `lifetimes/tails.rs`, and the registry's `roll.rs`.
The known issue's test scripted another node as the sequencer, which the registry no longer does, so those took its place.
