# The oracle forgot a restoration that was made during a recovery

**Found by** disaster seed 5322: "admins out of office add a node".

**How it showed.** The admins in office restored a revoked member during a recovery, which kept the registry's own view. They then named heirs while that node waited for its turn to join. It got its slot under the heirs.

**Cause.** The registry was right: [a restored member returns on the papers that it has](restored-node-stays-out.md). The oracle allows that in any view that descends from the restoration's epoch. But a recovery's own epochs belong to no branch, so no later view descends from them.

**Wrong guess.** That a waiting node is not checked again after `admin set`. It is, when it is seated.

**Fix.** At a recovery's end, the oracle dates such a restoration anew, if its signers were in office both at the fence and at the end. Excusing every restoration by earlier admins would also excuse former admins on old disks.

**Test.** `a_member_that_admins_restored_during_a_recovery_returns_under_their_heirs` in the simulator.
