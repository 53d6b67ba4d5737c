# A late stored write renewed a secret that was seen to expire

**Found by** the model that made cold starts [keep stored writes](a-cold-start-dropped-a-stored-write.md), which caused it.

**How it showed.** Only in a scripted test. After a cold start nothing could be anchored for 15 s, so reads began without a member. That one then became the sequencer, and proposed a write from before the restart.

**Cause.** Each replica let reads begin by its own timer, and nothing remembered that it had.

**Fix.** The leader first commits the members that reads go on without, which ends the term. Until the probation ends, such a member leads only if it says that it has no tail. The list outlasts further cold starts.
Reading the code again showed three more holes. A member that lagged judged its tail by an older state, and could deny it until it had caught up. Reads did not wait for a revoked member, which can be restored. And a new leader could move the term to its own region, away from the tail's holder, which dropped that write.

| Other option | Why not |
|---|---|
| Reads wait for every member | Full disks and one dead node would stop reads after any restart of the replicas |
| Nodes refuse to call a secret expired on probation | Lists would fail on full disks. A revoked client's write could still appear after a read had missed it |

**Cost.** One command and one field in format 6. If nothing can be anchored, a revoked member now holds up reads for 15 s too.

**Tests.** In the registry's `roll.rs`: `a_member_that_reads_went_on_without_leads_only_if_it_has_no_stored_write` and `a_new_leader_leaves_the_term_with_the_member_that_has_a_stored_write`.
The node has `it_tells_of_a_block_that_only_its_older_state_makes_seem_too_late`. Nothing tests the wait for a revoked member.
The known issue's test scripted a registry that gave such a member the term, so the first took its place.
