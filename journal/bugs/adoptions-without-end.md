# A recovery adopted two views in turn for ever

**Found by** the simulator's rounds of rollbacks, once in 5,000 seeds.

**How it showed.** The only node with the newest admins' view was revoked during a recovery. The recovery never ended, and no restoration was taken.

**Cause.** Without that node the recovery fell back to a view of earlier admins. Under those the revocation did not count, so the node had a say again, and its view was adopted once more.

**Fix.** A change of admins carries its own signatures, whoever showed it. So each later adoption keeps the admins and the keys of the one before.

**Cost.** None.

**Test.** `a_recovery_keeps_its_admins_when_the_one_node_that_showed_them_is_revoked` in `registry/tests/rules/branches.rs`.
