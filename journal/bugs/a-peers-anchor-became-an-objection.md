# A peer's anchor became an objection

**Found by** disaster seed 91 with witnesses, one of 300, on a first form of [another fix](a-recovery-took-its-own-epochs-for-anothers.md). That only dealt the seed anew.

**How it showed.** A node returned after an accepted loss, and objected with a mark of era 0, epoch 0 and term 0, at the cluster's own present block. It did so again after each of three more recoveries, so the cluster never served.

**Cause.** The node had taken the view, and returned early to set its data aside, before it took the answer's stamp. With the view it heard its peers, and put their anchored head into its blank stamp. The next answer was checked against that: a high block on the first branch, which the history lacks.
No recovery can weigh such a mark, since one without an epoch names no branch. By reading, a stamp of an earlier era can be mixed up in the same way.

**Fix.** A peer's anchor goes only into a stamp of the view's era. The first stamp of an era replaces all of it anyway, and any block that the node applies is still checked by its own header.

**Cost.** None.

**Test.** `an_anchor_that_a_peer_tells_of_before_the_first_stamp_is_no_objection`, which needs only a cold start in the past, and no rollback.
