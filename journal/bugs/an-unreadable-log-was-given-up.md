# A member whose log could not be read was given up

**Found by** a model that reviewed [the rule against time-outs](../no-time-out-gives-up-a-member.md). It was a known issue, with a rule test.

**How it shows.** The replicas go back to before a write. The one node that still has it never heard of its anchor, and its log gives read errors at the restart. The cluster goes on without the write, although the disk may read well a minute later.

**Cause.** Three time-outs gave it up, and the known issue named only the first:

| Where | What happened |
|---|---|
| The roll call | A member that had answered and reported any trouble with its disk counted as emptied |
| The node | After two minutes it opened its store without what it could not read, and then said that it had no tail |
| A plain recovery | It took the node's mark for an answer, and went on after 15 s. A mark says nothing of blocks that were only stored |

**Fix.** Blocks that are only stored lie in the log after the last checkpoint, and nowhere else. So when a store fails to open, the node reads just that log, and tells its highest version and term.
A cold start or a plain recovery passes the member if those are no higher than what it keeps anyway. If that log can't be read, they wait, and the node goes on trying each second. A mended disk so needs no restart.

| The disk | A cold start |
|---|---|
| Is emptied, or has damage that reads without an error | Goes on, as before: the store opens |
| Has a bad sector in its index, or can't be synced | Goes on: the log can be read |
| Gives read errors in that log, or only zeros | Serves derives, and waits. `status` names the node, and says to mend its disk or to sign `node remove --accept-loss` |

| Other option | Why not |
|---|---|
| Wait for every store that fails to open | One bad sector in an index, or a folder that has become read-only, would make each power cut need the admins |
| Put the exception into the guarantee | A weaker promise |
| Open without the unread part, and remember that | The store then saves a checkpoint, and a restart forgets both the doubt and the blocks |
| Pass a log whose unread part lies before its last applied block | Blocks are stored out of order around a gap, so the place proves nothing |

**Cost.** A bad sector in that log, on one node, makes a power cut need an admin, as a member that stays off does. If every member has one, they can pool their records only under `node excuse --accept-loss`, which `status` then names.
A plain recovery now waits for a member's disk however slow it is, as a cold start does.

**Format 6.** The roll call's bound travels in a field that 0.6.0 ignores from an unchecked node. A recovery needs two new fields, so at format 6 a fenced node still goes on after two minutes.

**Tests.** The simulator's `scripts/unreadable.rs` and the registry's `roll.rs`. A test in `absent.rs` had demanded reads beside an unreadable log. It now demands derives, and no reads.

**Zeros.** The first fix passed a log that reads as zeros throughout, and had a test that demanded it. A tester then lost a write on real processes, 2 runs of 2, with a disk that gave zeros for 12 s. The store itself takes that for storage that is away, so the look at the log now does too, and that test's case demands the wait.
A log that is zeros for good then holds up a cold start until its `data/` is emptied. What no node can tell from damage or an old disk stays a limit: a volume that shows an empty folder, an older copy, or wrong bytes in part of the log, and later the true ones.
