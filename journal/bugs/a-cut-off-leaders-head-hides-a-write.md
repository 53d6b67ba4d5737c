# A cut-off leader's head hides a write

**Open.** A model found it on real processes, while it tested [the same mend for epochs](a-recovery-took-its-own-epochs-for-anothers.md). 0.7.0 has it too. No fix has been tried, and the cause is from reading.

**How it shows.** Under load the registry's leader is cut off, and the sequencer dies. That leader logs about ten blocks that are never committed, and then term 2. Its successor grants a term 2 as well, from a lower head, and a put is acknowledged. The followers stop before the head has passed the first leader's, and go back to snapshots. That leader's log wins the cold start. Every node then serves the older value, and `status` says SAFE, although the nodes that stored the write ran on.

| The followers stop | Wrong |
|---|---|
| Within 1 s of the put | 8 of 8 |
| 2 or 4 s after it, or 1 s with long round trips | 0 of 3 |
| With witnesses | 0 of 3 |

**Cause.** `Branch::keeps` and `Mark::is_behind` see a fork only at equal heights, and take a term's number for unique. The new branch begins after the uncommitted term 2, at a higher head of term 1, so it seems to keep the nodes' marks.

**Its twin.** In the runs that lost nothing, a plain `recover` did not end. `Fact::of_registry` takes the log's head for anchored, even if it was never committed.

**To try.** Compare with the term of the branch's head while that term's end is unsure. Or have a node object before it replaces a block that it knows to be anchored. Either may need format 8. The roll call's model and the simulated disasters both missed this, so they need the case too.

**Tests.** The cases `a_cut_off_leaders_higher_head_hides_a_write` and `a_cut_off_leaders_block_needs_an_accepted_loss` are expected to fail.
