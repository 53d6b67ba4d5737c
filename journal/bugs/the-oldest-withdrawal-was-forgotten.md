# An admin's oldest withdrawal was forgotten

**Found by** a model, as a tester of the operator's tools.

**How it showed.** An admin withdrew a proposal, and later 1,024 others. A copy of the first then said "Done".

**Cause.** The registry kept each admin's last 1,024 withdrawals, and a proposal lapses after 1,024 orders. But only orders that need the threshold count for that, and a withdrawal needs one admin.

| Option | Verdict |
|---|---|
| Let all that is older than a forgotten one lapse | One admin could end every proposal, that for their own removal too |
| Forget one once its proposal has lapsed | Proposals for an escrow or a recovery never lapse by count, and the registry sees only a hash |
| **Forget none, and refuse beyond a limit** | Chosen. It is 65,536 for each admin, or 2 MiB. At format 7 it stays 1,024, since 0.7.0 applies the same log, so the replica that takes the order refuses the next |

**Cost.** An admin who reaches the limit needs another signer to withdraw, or a new key.

**Test.** `a_withdrawal_is_refused_before_an_earlier_one_would_be_forgotten`.
