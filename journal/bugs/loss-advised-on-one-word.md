# `status` advised a loss on one node's word

**Found by** a model tester of clients' histories, on a machine that was short of CPU.

**How it showed.** In a storm of joins, `status` said that no running key node had the anchored data, and advised accepting the loss. The members had it.

**Cause.** While no node served, one node's `DataMissing` was enough, even a joiner's. That means only that it got no data for 3 s. Each node's own remedy gave the same advice.

**Fix.** The finding takes the word of every running member, but for those whose disks fail. The simulator later showed that a joiner can be the only one with all the data, after a recovery that went on from its disk, so one that has caught up counts too. A node's own remedy now points to its links and load.

**Cost.** None. No new format.

**Test.** `no_loss_is_advised_while_a_running_member_may_have_the_data` in `server/src/overview/findings.rs`.
