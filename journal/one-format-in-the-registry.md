# The registry serves only formats 4 and 5

**Problem.** The registry, consensus, the servers and the admin commands each tested the cluster's format, so every fix had to be right for four protocols.

**Choice.** Delete every such branch, and guard the result in one place. `State::restore` refuses a snapshot from before format 4, and an empty replica starts at 4 or later.
So no command is ever applied at an older format. The alternative was to mark the state as broken at the first such command. But a replica writes that mark into its next
snapshot, which would have destroyed a log that can still be migrated.

**Wrong guess.** "The cluster is at format 4" does not mean that its log is. A log is a snapshot and up to 32 MiB of later commands, and a raise writes no new snapshot.
So the snapshot can be from before the raise, or be the empty state at the format at which the cluster began. The migration has to replay that part.

**What stays, and why.**

| Kept | Because |
|---|---|
| `Format::has_custody` and `pins_secret`, asked of the trust root | A trust root never changes. A cluster that began at format 2 still has attestations without claims, and a first root that its admins knew |
| Receiving consensus's `Form` | A replica of 0.4.0 with an empty disk goes by the format at which its cluster began, and may coordinate a cold start |
| Ends for earlier dismissals, the first volume of the admin log, and the check for an unfinished raise | A view at format 4 can hold what an older format left |
| In `core`: the seals of views of formats 1 and 2, and the raise of format 1's revocations | Key nodes' disks are not migrated. A node that was off meanwhile still has a view of its old format. It must check that a new view keeps that one's revocations, and a recovery must verify it, since it may be the only one left. Merging two views that are *both* of format 1 is needed only to replay old logs, and is in `legacy` |
| `Format::BASE`, and the fields marked `since_2` to `since_4` | At every format a value is written in the oldest encoding that holds it. These are format 4's own bytes |
| `release allow` reads the status of an older cluster | It is the first step of the migration. It then signs the release's file, and sends no order |

**Found on the way.** A replica counted an authority as unable to attest if it could not read the *newest* format and the cluster was at format 4 or later. Once format 5 had begun,
that described every healthy authority of 0.4.0. It now compares both with the newest.

A key node whose folder had forgotten the raise excused a replica that showed no evidence, if its cluster had begun before format 3. No server excuses that now.

**Lines.**

| Part | Went | Came |
|---|--:|--:|
| Admin commands | 272 | 115 |
| Simulator | 133 | 14 |
| Consensus | 50 | 15 |
| Server | 23 | 11 |
| Core | 9 | 21 |

The registry's are counted with [the orders' plans](an-order-is-planned-once.md). The simulator's oracle also lost its excuses for short lifetimes, which only the older formats needed.
