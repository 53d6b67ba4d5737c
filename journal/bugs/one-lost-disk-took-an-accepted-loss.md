# One lost disk took an accepted loss

**Found by** a model that tested 0.7.0 on real processes, in 9 of 9 runs.

**How it showed.** With witnesses, the power fails during a write that only the leader's disk has, and that disk is lost. `recover` demanded `--accept-loss`, for a write that nobody was told of.

**Cause.** The leader tells the witnesses of a write before its commit, so that their answers travel beside the followers'. A block that the registry carries may then be on no other disk.

| Option | Why not |
|---|---|
| A note also names the last write that a majority had stored, and a recovery that hears everyone does without the rest | The tester's suggestion. An acknowledged write whose disks all went back leaves the same note |
| Tell them after the commit | One more round trip between regions for each write |
| The sequencer syncs a block before it sends it | Two syncs in turn, and its slow disk would delay the followers too |
| **Tell them once the sequencer's disk has it too** | Chosen |

**Fix.** The sequencer tells the leader how far its own disk has the carried blocks. The two disks sync side by side. Without that word, the note waits for the commit. After one lost disk, a plain recovery finds the block on the other.

**Cost.** One small message for each of the sequencer's syncs, with witnesses. It needs format 8.

**Tests.** `a_carried_write_is_foretold_only_once_the_sequencers_disk_has_it` fails without the rule. The scene `a_power_cut_that_takes_the_leaders_disk_needs_no_accepted_loss` shows the plain recovery, but passes without the rule too.
