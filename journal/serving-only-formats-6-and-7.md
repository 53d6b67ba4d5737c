# Serving only formats 6 and 7

## The problem
Release 0.6.0 served formats 4, 5 and 6. About 164 lines tested for the older two, each fix had to be right three times, and the manual had 57 bullets on what they lack.
But their data must still open with the new executable alone, only on the admins' order, and through any crash. And the cluster must never serve below format 6 on the way, as a [migration from before format 4](migrating-old-clusters.md) did when a node was down.

A raise takes no snapshot, so a log at format 6 can begin at format 4. The state machine therefore keeps its 39 conditions for replay. A second frozen copy would have added about 5,000 lines to remove them.

## Options
| Design | Why not, or why |
|---|---|
| Hold the replica outside any group, replay its whole log, and raise inside a snapshot of the same rank, as for formats 1 to 3 | The first plan. It failed on paper, twice: see below |
| Let the held group take the admins' raise as any other order | The frozen rules defer an order during a probation, and refuse it in a dispute or a recovery. All three end only with the key nodes' help, at the old format. It also needs every node's release to be known |
| Go straight to format 7 | It needs no flag in the state, but cuts off old agents before anyone can see that they run |
| **Held replicas form their group as usual, and its leader proposes one new command** | Chosen. No log is rewritten, so one position is always one state |

**Two states at one position.** Replica X stops at rank r, and is migrated there. Replica Y's log goes on to a raise by 0.6.0, so it is left alone. The cold start picks Y's log, finds that X shares it up to r, and sends only the tail. X then applies commands of format 5 to a state of format 6.
Compacting Y's log too would mend that, unless Y runs 0.6.0.

**An old disk in a roll.** In a cluster that 0.6.0 raised, a replica can come back with a disk at format 5. Held outside the group, it would wait for an order that nobody needs to give, and the next restart of the roll would end the quorum. A greeting does not name the group's format, and 0.6.0's can't be made to.

## The design
- A replica whose state is below format 6 turns key nodes away, and tells admins that it is held. Its leader has no `Leader`, so it proposes nothing. The log gains only Raft's own entries, which the earlier release reads.
- The order binds a replica to format 7: it seals its log so, and hears no older replica. A log's format is proven by its key, so the next process knows of the order without a file.
- A bound leader proposes `Migrate`. That begins a branch by the old rules, raises the view to 6, and leaves the group unnamed, so that a cold start by format 6's rules follows.
  A raise without the first branch would take the next epoch. If the disks had gone back by just one, the key nodes would know that epoch for something else, and no branch would show it.
- The state notes that it was migrated, in a field of format 7. Otherwise 0.6.0 could be given a log with that command, stop at it, and store its broken state as a snapshot.
- A log from before format 4 is still held outside any group, since its new form at format 4 already ends the way back. It then takes the same command.
- A blank state begins at format 6, and a recovery raises the view that it adopts, with the effects of a raise.

## Found on the way
A raise took `ca_given` from `moved` whenever its target was format 6 or later. So the raise from 6 to 7 would have recorded a `root ca` that nobody ran. It now does so only from below 6. Release 0.6.0 does it at a repeated raise to 6 too, which stays, since that is frozen.

## Limits
- A held replica at format 4 or 5 rewrites its log file, with the same state. Only its key nodes' folders stay byte for byte.
- The tests that go back from the held state use 0.6.0, the only earlier release that CI builds.
- A replica of this release that is rolled into a serving cluster at format 4 or 5 tells admins that the cluster is held, though the other replicas serve.
- The order to migrate is the raise itself. If the command stalls between a replica's status and its call until every node has restarted, that replica takes it as a plain raise to 7, without the wait for old clients.

## A race in the command
On a busy machine, two tests failed with "registry slot 1 refuses". The first replica's copy of the order had migrated the whole group, so the second took its copy as a plain raise, before the nodes had restarted.
Replicas that were held alone could never do that. A refusal now counts only from a replica that is still held.
