# A lapsed loss ignored the notes

**Found by** a model that tested [the notes](a-late-mount-ended-the-roll-call.md) on real processes, in 3 of 3 runs.

**How it showed.** A `recover --accept-loss` lapsed as the replicas restarted. The silent node then started on a late volume, with a whole note. The recovery went on by itself, and an older value was read.

**Cause.** A fenced node told of its note only if the stored order accepted no loss. Whether that order still counts is known only to the leader.

**Fix.** From format 8 it always tells. The recovery's advice now also names the volume and the note.
Such a node may still give up a log that it can't read. It is then behind its note, and says so. If it kept trying, no accepted loss could end beside a failed disk.

**Test.** `so_is_one_whose_accepted_loss_may_have_lapsed`.

**The same mistake elsewhere.** The tester read that a former member passed on an old folder's view, whatever its note said. It is now silent too: `its_old_view_is_no_answer_if_its_note_has_more`.
