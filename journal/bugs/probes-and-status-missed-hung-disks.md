# The probes and `status` missed hung disks

**Found by** models that hung or slowed the disks of real processes, one kind of server at a time.

| Fault | What was seen | Cause | Now |
|---|---|---|---|
| A key node's disk hangs | It stayed ready. After 128 MiB, every write there got 504 | Only a failed sync or a hung read counted as a fault. Past that much it drops blocks, so it sees no write's outcome | After 4.5 s of one sync it is not ready, and `status` leaves it out of the margin. Once it drops blocks it refuses writes, and fails `/servingz` |
| A witness's disk hangs | `SAFE`, although one more loss stopped all writes | It answers with its last stored record, and any answer passed for health | One that has lacked a note for 3 s is shown as silent |
| Each sync takes 2 s at most replicas | Most reads got 503. The nodes stayed ready, and no disk was named | The wait for [the trail's anchor](../reads-wait-for-the-trails-anchor.md) was no part of any verdict. A replica's disk was named only after 3 s of one sync | A node whose reads wait fails both probes, and reports that. A replica is named once its syncs have taken over a second for 2 s |

All three took "it answers" for "it does its job". Reading for the opposite mistake showed one more: a node reported how long *any* write had been unsynced. Under steady writes some always is, so that could grow on a sound disk. It now counts from the last sync's start.

| Not chosen | Why |
|---|---|
| Treat a long sync like a failed one | The node would refuse reads that it can answer, and all nodes would if most disks hung |
| Have a hung witness stop answering | Witnesses of 0.7.0 would still pass, and its last record is still worth hearing at a cold start |
| Have `status` ask the other replicas before it says `DOWN` | Built, and taken out: a replica with a clock at twenty times the pace said `SAFE` 25 times of 25 without it. By reading, one that has just started can still say `DOWN` for under a second |
| Keep `/servingz` passing while reads wait | It promises reads. With most replicas' disks hung, though, a balancer now drops nodes that could still derive |

**Cost.** A node is ready about half a second later after a start, when its reads begin. The report's `is_trail_late` needs format 8. Reads still stop when most replicas' syncs take 2 s: that is the trail's bound.

**Tests.** `testing/sim/src/lasting/probes.rs`.
