# A keeper's bundle let a revoked CA's clients back in

## Symptom
Found by a model, as a tester of 0.5.0. An intermediate was revoked, and a keeper then published a bundle with the root and that intermediate. Its clients read secrets again, while `ca list` showed it as revoked.

## Cause
A node starts a chain at the nearest anchor, and looks for revoked keys only below it. `ca revoke` knew that, and refused while another listed CA overlapped. Nothing made the same check in the other order.
So there were more ways in: a CA *under* the revoked one, `ca add` of another certificate with its key, and a token issuer's keys under another name.

## Fix
`notary/overlap.rs` has the one test of whether two CAs overlap, now also for token issuers, by `iss` and thumbprint. `ca revoke` uses it as before.
A publication, and an order when it is drafted and again when it is submitted, may gain no anchor that overlaps a revoked CA. It needs no new format.

## What was not done
- **Judging the anchor's key at the node,** as suggested. `ca revoke --only` promises that the other CA goes on, which is how a single root moves into a bundle, and the view doesn't say which revocations had `--only`.
- **Dropping the key from the bundle.** The keeper would be told that its file is listed when it is not.

## Cost and what stays
A keeper whose source keeps the revoked CA can publish nothing until it is taken out. A CA two steps below the revoked one can't be recognised without the one between.
A bundle that 0.5.0 took stays as it is; the changelog has the step.

## Test
`login::revivals::no_bundle_gains_a_revoked_ca_or_one_under_it` and `a_revoked_issuers_tokens_have_no_other_way_in`. Both fail on 0.5.0's executable.

## What a second tester found
A model that tested the fix found one new bug in it, and three more ways in that 0.5.0 has too.
- **New:** a CA that was retired in good order stopped its successor's rotation. A CA that already overlaps the revoked one may now go on.
- `ca restore` of a bundle brought back a CA that was revoked after it. A revoked listing now keeps only the overlaps that it had when the other was revoked. Two that are alike may come back in either order, or neither could.
- A stolen intermediate's replacement under the same name took the revoked listing's place, so the thief came in by the root. That now needs a new name.
- A leftover proposal under another name, or with other claims, brought back a withdrawn key. From format 6 it rests on the issuer's other listings too.

The tests are in `login::revivals`.
