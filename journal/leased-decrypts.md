# Leased decrypts

**The problem.** Across Harborline's regions a payment waits 71 to 87 ms for each decrypt, where a cloud's KMS answers inside the region.

**No design removes that wait and keeps every promise.** Suppose a region can answer alone. Its hosts freeze it and cut it off, an admin revokes a client, and a minute later they thaw it.
The region sees the same bytes and clocks as if no time had passed, so it answers. A thief lies about its lease, and the region's replicas freeze too. Only a count can bound it.

| Option | Result |
|---|---|
| Leave it. Batch, or keep one data key for each tenant | Stays the default |
| Three of five replicas in one region | 6 to 9 ms there. Losing that region stops the cluster |
| Ask only the region's replica | No bound at all, since it freezes with the node |
| Read leases for nodes | Every write waits for the farthest region, and one silent holder stops writes |
| A clock made of work | A sure 8 s takes 23 to 112 s |
| Lease them like encryptions | 4,096 plaintexts for a thief, which was [a bug](bugs/frozen-node-named-keys.md) |
| **Lease them for chosen keys, 16 at a time** | Built, and off by default |

| Choice | Why |
|---|---|
| The switch is in the policy, and not in the key's record | An app's `--manage` right must not weaken the admins' revocations. A lease names its epoch, so turning it off bites within 10 s with no new rule. Backups, recoveries and the admin log carry it already |
| It names prefixes | As roles do. A key for each tenant would otherwise take an order each |
| The count is the one that bounds derives, with other numbers | A check returns only what was spent before it began. Otherwise a held-back answer doubles the 16 |
| A check follows each decrypt, and several are out at once | Asking at half, one at a time, would give 8 a round trip, and as few as 9 to a burst (computed). A decrypt joins one round either way, so the registry has no more work |
| It still counts as a read | Or the switch would lift the app's limit on decrypts |
| A rewrap is not leased | No request's path waits for one |
| Plain HTTP needs `Kedge-Time` | Without it the request waits for a check anyway |

**A bug on the way.** A node forgot an idle app's account, with its clients' allowances, after one refill of its budget. That refill's check may have been held back, so a client that hung up got its allowance twice.
The allowances themselves already waited for two refills. Now the account waits for them. This held for the 4,096 derives too.

**Wrong guess.** That the flag in a key's description could go to every client. One of 0.4.0 can't decode it, so an order would have broken its `keys show`. The node leaves it out for those.

## Measured
[The figures](../docs/evidence/performance.md#decrypts-across-regions) are 0.6 ms for 68 to 83, while an instance stays within its 16. Far beyond them the waits are the default's.

**In between, the tail was at first worse than the default's:** at 200 a second, p99 was 135 ms, not 75. The likely cause, by the code and the numbers, is the library's hedge. It can't tell that a decrypt waits for a check, so it sends a copy within 40 ms.
With one node a region, that goes abroad, where a fresh 16 answer in 65 ms, just before the check does. The client then prefers that node, and a decrypt past the 16 there takes 65 + 70 ms.
With a second node in the region the copy should go there instead, which was not measured. A node could say at once that a use waits. That needs a new reply, and was not built.

The mend was smaller. A client no longer holds a lost race for a use of a key against a node that has answered other requests since the copy left. It stays at home, and p99 at 200 a second fell to 73 ms, beside the default's 76.
