# A recovery took its own epochs for another history's

**Found by** following [a lost revocation](a-reused-epoch-passed-for-a-witnessed-order.md) to the four other callers of `has_words_through`. Each is wrong in a rule test on real replicas. None was tried on real processes.

| Caller | What a plain `recover` did |
|---|---|
| The revocations in views on probation | Dropped one that a running node showed |
| The minutes | Forgot that a node had shown later orders |
| A node's note | Went on although a missing volume had a later order |
| Whether the registry has gone back | Heeded an excuse that had been cancelled, and lost a write. Real nodes mostly tell of a later block too, which prevents that |

Two more tests failed that needed no such caller. The registry's *own view* passed for the witnesses' last order, so the earlier fix was incomplete. And it was chosen over the nodes' view of the same epoch, which lost an order that had said "Done".

## Causes
All code assumes that a branch does not fork, so that its epoch names one view. There were two ways to break that.

1. **A log in dispute began no branch when it restarted,** and went on counting.
2. **A leader that is cut off logs an epoch, and its successor makes another of that number.** If the replicas go back to that moment, the first log wins the cold start. [Ends of terms](a-cut-off-leader-ended-a-term.md) had the same hole.

I expected the first to be all. But the tests need a cut-off leader to get a disputed log beside a history that went on, and two still failed: its objection is itself such an epoch.

The fourth caller had a third cause. A node saves a view only once a block has ended its probation, so a log that has that view on probation has gone back. The clause served only the rule tests, whose scripted nodes showed any view as saved. They now do as real ones.

## Options for the second
| Option | Verdict |
|---|---|
| An `Epoch` type without an order | It would forbid nothing here. Each caller already asked "has this history been through it?", and got a false yes |
| Each new leader skips some epochs | It ends the kind. But every election would send whole views, and some hundred would outrun what counts as one branch |
| The view names its leader's term | Exact for two views, but notes and minutes have only an epoch |
| **An epoch is unsure until a later entry says that it was committed** | Chosen |

## Fix
From format 8, every new group begins a branch, in a dispute too. And an epoch becomes sure with the anchor of a block that was made in it. If none comes for a second, or an order was given on probation, the leader proposes `SettleEpochs`. A cold start keeps the rest, until its probation ends.
In a recovery, only a view that a node has saved shows that such an epoch is kept, and the registry's own view gives way to that one. Its revocations are kept as any other view's. If witnesses know of nothing that the log lacks, no epoch is unsure.
At any format, the witnesses' last order now takes a node's view.

**Cost.** Nothing while blocks are anchored. My first form proposed an entry after every epoch, and with it one simulated flood had a wait of 185 ms, where its test allows 180. After a power cut just behind an epoch, a recovery before the next block can wait for members that an excuse would have spared. It can also drop an order that no node had saved, and that had not said "Done".

**What is left.** A cold start without a recovery compares only numbers. A node that has the successor's epoch, and no later block, does not object. That takes a disk from the 200 ms after the order, and witnesses notice it. `known_issue_a_cold_start_takes_a_cut_off_leaders_order…` loses a revocation so, with real replicas and scripted nodes. A leader logs an order only after hearing from a quorum, so the cut must come just after that.

**Tests.** `recovery::epochs` in the registry's rules, and `an_epoch_is_sure_only_once_it_is_known_to_be_committed`.
