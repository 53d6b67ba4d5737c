# A loss was shown as everything

A tester [found it](what-a-tester-found-in-witnesses.md): with witnesses, and disks from before a restart of the registry, `recover --accept-loss` said that it would lose "every write after version 0". It kept all that the disks had. But that is how any snapshot of a stopped cluster looks, and an admin who believes it restores an older backup instead.

The witnesses' last block is on a branch that began after those disks, so no view says where the two histories part. The recovery then vouches for nothing.

| Option | Verdict |
|---|---|
| Show the disks' own last version | Wrong if they are from a rival branch, whose versions may be the higher. A loss that is shown too small is worse than this bug |
| Show the last version that the old registry knew to be witnessed | It does not log that. An entry for each confirmation would cost every write |
| Let the note carry all its branches | It is signed and stored for each write, and must fit 4 KB |
| **Let it say where its last four cold starts went on from** | Chosen: a block and a version for each |

The recovery takes the newest of those blocks that it can place, and shows the lower of its version and the disks' own. It uses this only where it knew nothing before.
The list ends at a recovery, which may have gone on from less than its parent had. So disks from before five cold starts, or before a recovery, can still show version 0. That stays a known issue.

The tests are `a_loss_from_before_a_few_restarts_begins_after_the_last_write_that_is_kept`, and one on real processes. In every disaster the oracle checks that no write up to the version shown is lost.
