# Testing 0.7.0: reads, restores, the agent and leases

A model that had written none of this read it, and tried it on real processes of a debug build: three replicas and three or four nodes, on one busy machine. No link had a delay, so nothing was timed across regions.

## Found
- [Three faults of the agent's file of calls](bugs/the-file-of-calls-trusted-its-path.md).
- A restore gave a role that had been narrowed to 40 prefixes 80 grants, where an order may have 64. It allowed the right things. A grant that another covers is now left out.
- [Reads that wait for the anchor](reads-wait-for-the-trails-anchor.md) stop before writes do. When every replica's sync takes 1.2 s, reads take up to 1 s. At 2 s, most of the time goes in waits that end in 503, while writes still pass in 3.9 s. The leader has one anchor under way at a time, so a head can wait for two syncs. That is within the manual's rule, and is not mended. The nodes stay ready, and `status` says `degraded`, but does not name the replicas' disks.

## Held
| Tried | Result |
|---|---|
| A reader, a writer and a deriver at each node, through six kinds of cut; hung, slow and full disks of replicas; kills, pauses, a join, a removal, a cold start, a recovery, new roots and a `time set` of 0 s | No stale read, refused write that showed, or second key in 56,782 requests. Reads waited in vain for the trail only where most replicas' disks were slow or hung |
| The same through a roll from 0.6.0, a step back and the raise, with both releases' agents | None in 5,634. The raise refused no request. Kinds, stages and `max_versions` were as the manual says |
| Restores with narrowed roles, shares and leases, and a retired generation. The old registry was whole, had one replica left, had its release revoked, or was 0.6.0's. Two had an increment | No right came back |
| `lease-derives off`, with both releases' agents, also after a recovery and a cold start | With the replicas paused, none of nine kinds of request was answered. With leases, six were |
| 25 ways of saving a policy file with `leased_derives` | None was misread |
| 60 new lives of secrets, and 10 of rights | None differed |

**A false alarm.** With every replica's disk hung, an agent read on for 12 s, not 4. It had moved from node to node, and each node's 4 s begin with its own first record.

Mappings, issuers, serial numbers, `import --history`, `rollback` and the agent's probes were only read, or met in those lives. No clock was moved or frozen.
