# Rights' lives

A model that wrote none of the fixes to rights wrote [this check](../docs/evidence/rights-lives.md). Its rules come from the manual. It had read the registry's planning code, for the words by which a plan names things.

## On 0.5.0
Of seeds 0 to 39, 15 differ. A sequence ends at its first difference.

| Sequences | What differs |
|---:|---|
| 5 | A dismissed certifier's client gets in |
| 3 | A CA or an issuer gains a revoked one's key |
| 2 | A certificate that `ca renewals off` ended gets in again |
| 1 each | A revoked URI gets in; a plan leaves out a loss; `ca revoke` passes although another name takes the same tokens; an expired proposal passes; a stale file passes |

## On the newest code
- A plan leaves out a right that another CA's mapping takes. That CA is nearer in the client's chain, or has the same key. The plan compares only a CA's own mappings, before and after. Four of the first 80 sequences met this.
- `delegate add --certify` is refused in a cluster that has only `client-ca.key`, but only if the proposer's profile names that file. Otherwise that certifier's `app issue` exits with 0, and no node takes its certificates. The sequences now replace the root before they name a certifier.

## What the check got wrong first
- It held a bundle's proposal to expire when a lone CA with one of its roots is added. Only named listings end it.
- A keeper that withdraws its own root is cut off before the answer, so `publish` exits with 6. The check now asks `ca list`.
- Where the manual allowed two answers, it forgot which revocation had kept a client out, and so called its restoration unplanned.
