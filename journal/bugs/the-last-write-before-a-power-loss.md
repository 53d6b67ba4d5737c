# The last acknowledged write can go when the registry goes back a moment (open)

**Found by** a model tester of recoveries, twice in 55 power losses.

**How it showed.** The power failed, every replica's disk lost its last moment, and no key node's did. The cluster restarted by itself without the last acknowledged write, and `status` asked for nothing.

**Cause.** A node marks a block as anchored with its next sync. Until then its disk looks the same whether the block was acknowledged or never anchored, and a new term dropped it.

**A fix that was undone** (1d6612a5). Nobody needs to know which it was, since a write whose outcome is unknown may always apply. After a cold start, each node looks for stored writes above the head, of the term that was running or a later one. It tells the registry, which names
the node with the most as the sequencer. That one repeats them as the first blocks of its term, with the same bodies, and resigns. Meanwhile the holders acknowledge no chain that lacks theirs, and a majority has stored each acknowledged write.

**What I rejected.**
- Syncing the mark before the answer. That adds a sync to every write, and still needs a recovery, and that one node.
- Objecting to such a branch. Every power loss under load would need an admin.
- Anchoring the old blocks as they are. They would lie past their branch's end, which is what a rollback looks like.

**Why it was undone.** It gave wrong answers after an *ordinary* power loss, and the old bug needs most replicas' disks to lose what they had synced.
A model tester saw a lock with a lifetime get 404 and then come back, renewed, 8 times of 8. Two of 900 storms of disk faults in the simulator broke P2, one in that way and one that was not traced.

"May always apply" was the wrong guess. A stored block is a *decision*, made for one state, time and policy. The repeated blocks were anchored one by one, the first let reads in, and none was checked against the time that it rested on.

**What a second try needs.** No answer of any kind before the whole repeated chain is anchored, or given up for good. The blocks' `lifetimes_from_ms`, which no disk keeps today. And a trace of that second seed.

**Test.** `known_issue_a_power_loss_in_which_the_registry_goes_back_a_moment_takes_the_last_write`, in the simulator's scripts.
