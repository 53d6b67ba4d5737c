# Old registry disks gave old orders again

**Found by** a model tester of the operator's tools, in three ways.

**How it showed.**
1. The disks went back to a moment when `recover --accept-loss` was waiting. It ran again with no admin, a lagging node decided, and acknowledged writes and a revocation were lost.
2. They went back to just after a restoration on a restarted registry. The client had been revoked again since, and a plain `recover` repeated the restoration.
3. They went back to before a proposal to restore was withdrawn or used. One admin signed the old file, and `recover` carried it over.

**Cause.** A recovery took whatever the registry's state held for something that the admins had just said. But that state is what may be old.

**Fix.**
1. The leave to lose lives in memory. The replica whose challenge the order answered repeats it to the leader, and without that the recovery goes on as a plain one.
2. A recovery skips an order that the adopted history has had: one on a branch that it went through, or one that an earlier recovery lists.
3. The basis of a restoration includes the epoch's high bits, which change at each cold start and adoption. So the old file is refused at once.

**What failed.** For the first, the leader's own memory: it hands over within a second of a cold start. A group number in the state would have left out format 3 and empty registries. For the third, raising the era at the adoption made a waiting
recovery look ended, and dropping every restoration from a registry that is behind undid fresh ones.

**Cost.** `--accept-loss` must be given again after that replica restarts. A proposal to restore must be made again after a cold start. The second and third need format 4, and the first that no replica runs 0.3.0.

**Tests.** `old_disks_do_not_bring_back_…` (two) and `a_registry_that_went_back_takes_no_earlier_proposal_to_restore` in `registry/tests/rules/branches.rs`.
