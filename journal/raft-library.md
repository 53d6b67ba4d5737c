# Take Raft's core from a library, and nothing around it

## Problem
The registry needs Raft with unusual edges: an identity that dies with its process, a stored log that is not Raft's own,
groups founded from a chosen log, and timers that survive a frozen clock. It must also run from a seed.

## Options
Only the last was built, so there are no comparative timings.

| Option | Verdict |
|---|---|
| Write Raft | Votes, log matching and joint quorums are where the subtle bugs live, and need no change |
| openraft 0.10 | Its engine is private, so it can't be stepped from a seed. It also allows several leaders in a term, and a confirm identifies a leader by term |
| `raft` 0.7 through `RawNode` and `Ready` | It applies only what the local disk has. A leader could then have told followers of a commit that its own summary lacks, and its slow disk would delay every write |
| **`raft` 0.7, stepping `Raft` directly** | Chosen |

## How it is used
Raft's log, term and vote live in memory. That is sound because the identity lives no longer: to Raft, a process that
restarts has failed for ever. So an entry is "persisted" as soon as it is in memory, and votes need no sync.

The disk exists only for cold starts, and is tied in at two points. A follower's acknowledgement is held until the stored
log reaches that entry's rank, and the leader's own progress is raised only then. So whatever commits is on a majority
of disks.

The cost is a dependence on items that are public but low-level (`raft_log`, `msgs`, `pending_conf_index`,
`apply_conf_change`). An upgrade of the crate needs this table checked against its source again.

| In the library | What is done about it |
|---|---|
| `become_leader` asserts that the whole log is persisted, and `applied_to` panics beyond it | Entries move to storage after every step |
| `stable_entries` asserts that no snapshot is pending | A snapshot is installed straight after the step that brought it |
| A new leader counts its whole log as matched by itself | Harmless: only entries of its own term commit by counting, and those wait for the disk |
| A removed leader leads on, then unwraps its own missing progress | It stands down as the change applies |
| A snapshot that omits its receiver is discarded | State and membership are read as the message leaves |
| A snapshot in flight pauses a follower until someone reports its fate | Reported after 1 s |
| The automatic exit from a joint configuration appends an entry without sending it | The leader proposes the exit |
| With `check_quorum`, a follower that is not ticked refuses votes for ever; time-outs come from `thread_rng` | It is never ticked. Elections, heartbeats and standing down are timed outside it |
| A heartbeat that commits past the log panics; term 0 matches any missing entry | Such messages are dropped first. No correct peer sends them |
| Its read index takes two hops from a follower | Confirms bypass it |

## Measured
Simulated time: five replicas placed 2-2-1, round trips of 65, 80 and 140 ms, 2 ms a sync. For the faults, up to 3 ms of
jitter, 200 to 500 seeds each, timed until a leader has committed in its own term.

| | Median | Worst |
|---|---:|---:|
| Leader killed | 495 ms | 525 ms |
| The same, with the clock frozen on one host of the best region | 515 ms | 645 ms |
| The leader's whole region lost | 845 ms | 880 ms |
| Hand-over | 165 ms | 195 ms |

A commit takes at most 69 ms, also when the leader's own disk takes 500 ms. A confirm takes 65 ms from four replicas and
80 ms from the fifth. In a release build on a shared machine, one unbatched confirm cost 6.8 µs of CPU and one commit
16 µs, summed over all five replicas, with encoding and the simulator but without TLS.

Losing a region misses the 0.7 s that was the aim. The first successor dies with the leader, and the survivors need
three 140 ms round trips: pre-vote, vote and first commit. Skipping the pre-vote would save one, but would let a single
bad link depose a leader.
