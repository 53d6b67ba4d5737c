# A process that was removed or replaced never objected

**Found by** a model, as a tester of the roll call, on real processes.

**How it showed.** A node that remembered later writes was still running when it heard that it was removed or replaced. Older values were served beside it, and `recover` showed no loss.

**Cause.** Such a process stopped talking, so that it could never take a slot again. It was the last place where the right to join still decided [who is heard](turned-away-nodes-were-not-heard.md).

**Fix.** It goes on registering, but attests to a nonce of zeros. No replica gives that out, so none seats it, and one of 0.5.0 takes it for a stale attestation. The link proves that the process lives, which is all that an objection needs.
It tells what it remembers at each denial, and ignores everything else. It answers no fence, so a recovery weighs its last block as a fact, and says to restart it if the kept chain lacks that.

| Other option | Why not |
|---|---|
| Register as a revoked process does | Each recovery forgets who has departed. A removed node would join again, and a stale clone would take its twin's slot |
| A flag in the registration | It needs format 6 |
| Object once, on hearing of the removal | The registry may go back later |

The same mistake was in one more place: a process that was revoked, and got its slot back from old disks, passed for one that had run on. It now says that it was paused.

**What failed.** In disaster seed 401026, strangers stopped the cluster once they were removed. They dated their memory by their last service, and the founding's admin had a slow clock. The registry now compares that with the replicas' clocks too, as a seated node does itself.

**Cost.** A removed process that is left running sends a few small messages every 400 ms.

**Tests.** `a_removed_node_that_still_runs_stops_the_cluster` and `a_removed_node_that_still_runs_holds_up_a_recovery` in the simulator's scripts, and the node's `a_process_that_has_left_takes_no_slot_again…`.
