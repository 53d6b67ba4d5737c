# The earlier releases' cases, on 0.7.0

Models wrote these scripts outside the repository, each to show one bug on real processes. They ran on a release build of 258fb042, once each unless a case asks for six runs, on a machine with a load of up to 230.
`KEDGE_ISSUED_ELSEWHERE=1` was set, as [the upgrade steps](../docs/operate/upgrade.md) say. **None that is right on 0.6.0 went wrong.**

| Set | Cases | Right as written | Right once ported | Wrong, as on 0.6.0 | Not tested |
|---|---|---|---|---|---|
| Bugs of 0.6.0 | 36 | 34 | 2 | 0 | 0 |
| Bugs of earlier releases | 272 | 246 | 23 | 1 | 2 |
| Faults | 20 | 20 | 0 | 0 | 0 |
| Inputs | 51 | 51 | 0 | 0 | 0 |

No case ran on a later commit. Those change what a read waits for, gaps, recoveries from damaged disks, and logins.

## Ported
| Cases | Why the set-up stopped | The port | On 0.6.0, ported |
|---|---|---|---|
| `read-errors-erase-the-store`, `retry-applied-twice`, `long-history-stops-joins`, `set-aside-fills-the-disk`, `hidden-bytes-take-the-room`, `long-histories-stall-others`, `frozen-node-named-keys` | Their own frames state no format, so they pass for a library of 0.4.0, which format 7 refuses | They offer format 6, as 0.6.0 does. The last no longer passes on the manual's word | Right |
| `era-given-twice` | `node remove` now refuses to go below the minimum | With `--accept-loss` | Right |
| `increment-on-another-history` | A node that is killed before any read is now [`unclosed`](bugs/what-an-export-missed-at-stewards.md), so the first export exits with 3 | That export may exit with 3. The last must still show the write or a gap | Right |
| `old-agent-erases-stages` | The real 0.4.0's agent gets nothing at format 7 | The cluster is made by 0.6.0, upgraded, and not raised. That agent's write gets 400 | Right as written |
| `old-agents-delete-leaves-versions` | The same, with 0.5.0's | The same | Wrong as written |
| `torn-read-after-the-raise` | A cluster of 0.4.0 is migrated now, and not rolled | It is raised from 6 to 7. Its own fault went with format 4 | Right as written |
| `recover-revives-an-ended-secret` | It needs a cluster that is stuck, which no longer happens | It recovers all the same. Right six times of six | Wrong |

These did not reach their trigger on 0.6.0 either, and ran in [the forms of that time](mending-0.5.0.md#the-roll-call-and-the-cases). I ran those only on the new build.

| Cases | The port |
|---|---|
| `recover-picks-a-fork-unasked`, `two-futures`, `silent-loss-after-registry-rollback`, `era-given-out-twice`, `fence-never-lifted`, `given-up-admin-rules`, `node-without-view-and-keys-is-not-heard`, `admin-in-office-locked-out` | The standing excuse is signed at boot. Without it the last ends as wrong, since its recovery waits for a member that is off |
| `given-up-nodes-win` | The same, and `node remove --accept-loss` |
| `silent-loss-before-a-node-objects` | The absent node joins the first restart, and later gets its earlier disk back |
| `ready-joiners-end-two-regions`, `expired-secrets-hold-the-disks` | [Those two changes](mending-0.5.0.md#two-adapted-cases) |

`migration-shuts-out-a-replica` needed only the real 0.3.0, and is right as written.

## Not right
| Case | Why |
|---|---|
| `revoked-client-at-frozen-node` | It shows [a limit](../docs/trust-model.md#news-that-does-not-arrive), as on 0.6.0 |
| `padded-admin-set`, `ended-issuer-revived` | They can't splice the files that they forge, as on 0.6.0. Not ported |

## Those that need a calm machine
`late-expiry`, `admin-log`, `audit-rolloff`, `cold-start-never-ends` and `balancer-cuts-a-planned-stop` stopped in their set-up under that load. On six cores of their own they are right.
The ten cases of sizes ran on four such cores, and are right. `joins-under-a-large-view-stall` took 155 s there.
