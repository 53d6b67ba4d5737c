# Rights' lives

A model that wrote none of the fixes to rights wrote [this check](evidence/rights-lives.md). Its rules come from the manual. It had read the registry's planning code, for the words by which a plan names things.

## On 0.5.0
Of seeds 0 to 39, 15 differ. A sequence ends at its first difference.

| Sequences | What differs |
|---:|---|
| 5 | A dismissed certifier's client gets in |
| 3 | A CA or an issuer gains a revoked one's key |
| 2 | A certificate that `ca renewals off` ended gets in again |
| 1 each | A revoked URI gets in; a plan leaves out a loss; `ca revoke` passes although another name takes the same tokens; an expired proposal passes; a stale file passes |

## On the newest code
- A plan leaves out a right that another CA's mapping takes. That CA is nearer in the client's chain, or has the same key. The plan compares only a CA's own mappings, before and after. Four of the first 80 sequences met this. Seed 499 has the reverse: a confining mapping is dropped, and the root's then gives more.
- Seed 1246: a mapped certificate's serial number is revoked under one app, and restored under another. That says "Done", but its handshakes still fail. The manual restores with the same options, so the check now takes either answer.
- `delegate add --certify` is refused in a cluster that has only `client-ca.key`, but only if the proposer's profile names that file. Otherwise that certifier's `app issue` exits with 0, and no node takes its certificates. The sequences now replace the root before they name a certifier.

Two scripts beside it found that `ca revoke` can overlap a `ca add` or a `publish` of the same key, so that both pass and the clients stay in. The sequences can't find that, since their steps never overlap.

| Seeds | Differed | Why |
|---|---:|---|
| 0 to 79 | 7 | Four plans as above, and three faults of the check |
| 120 to 519 | 3 | Seed 499, and two faults of the check |
| 1000 to 1599 | 1 | Seed 1246 |
| 5000 to 5299 | 1 | A fault of the check |

The check was mended after each run, so no thousand have run on its last form. From the second run on, it counted the plans' gap apart.
A sequence took 6 to 8 s of CPU with a debug build, at a load average of up to 90 on 32 cores.

## What the check got wrong first
- It held a bundle's proposal to expire when a lone CA with one of its roots is added. Only named listings end it.
- A keeper that withdraws its own root is cut off before the answer, so `publish` exits with 6. The check now asks `ca list`.
- Where the manual allowed two answers, it forgot which revocation had kept a client out, and so called its restoration unplanned.
- It called a gain unplanned if a restored CA's mapping gave it, or if a mapping moved a client out of a revoked app.
- It took the "Done" of a repeated signature for a second carrying out. The epoch tells them apart.
- Every destruction was refused for too short a wait, and a refusal passes. A run now prints how many orders of each kind were carried out.
