# A replacement that a recovery had lost looked done

**Found by** a model tester of the operator's tools.

**How it showed.** Two replicas were replaced while the key nodes were down, and the registry's disks were then lost. After `recover`, `status` showed the new machines and said SAFE. But they never got the roots, so moved clients were refused once the third replica stopped.

**Cause.** Replicas form a group by what their folders remember, and hand roots only to the machines in the view. Nothing compared the two. And `registry replace` dropped the word that only the registry had its order.

**Fix.** The command says "In the registry only". `status` is at risk while a slot's machine is not the view's, and says to repeat the replacement.

**What I rejected.** Having the recovery take the machines from the folders. Those are the hosts' to change, and would then decide who gets the roots.

**What stays.** If every replica was replaced so, the later roots were sealed to them only in the lost view. Clients must move to a new one.

**Cost.** None.

**Test.** `a_replacement_that_a_recovery_has_lost_is_named_until_it_is_repeated` in `kedge/tests/forgetting.rs`.
