# A restarted member led by its last process's claim to a tail

**Found by** a model tester, on real processes: 4 of 4 with an emptied disk, 2 of 2 with an older one, and 1 of 2 on 0.6.0.

**How it showed.** All three nodes had stored an acknowledged write, and the sequencer had one block more. It and the replicas went back to just before the anchor. It answered the roll call, died, and returned with an empty disk. It got the term, and every node then read the older value, while `status` said SAFE.

**Cause.** The roll keeps each node's last answer, whatever process gave it. The new process reports its height before it answers, so for some milliseconds it passed for the holder of the latest tail.

| Option | Verdict |
|---|---|
| Forget the answer at a restart | The wait for that tail would then rest on the rules for silent members, which the standing excuse ends |
| Name the tail's version in the grant, and let a node with less resign | Safer still, but a new field, so no fix at format 6. Not built |
| **Go on waiting for that version, and let the member lead only once its present process has answered** | Built. An answer names its epoch, which shows the process |

**Tests.** `a_member_that_restarts_leads_only_by_what_it_tells_anew`. The tester's script then read the new value with an emptied disk, an older one and the true one, once each.
