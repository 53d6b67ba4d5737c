# An earlier copy of a withdrawn proposal was carried out

## Symptom
Found by a model, as a tester of 0.5.0. With three of five, an admin signed her copy and withdrew it. Two others signed the first copy, and it passed. `proposal show` named no withdrawal, nor a setting that had changed and come back.

## Cause
A withdrawal counted only for copies with its withdrawer's signature, so that no admin had a veto. And `show` previewed the action, which knows nothing of its order.

## Fix
A withdrawal ends the order, whoever has signed the copy. The replica that takes an order checks that at any format, and the log from format 6, where it also keeps former admins' withdrawals.
`show` and early signers ask the registry whether the proposal is withdrawn, has lapsed, or has a setting that was set since.

## Cost and what stays
An admin who is given the file can end it. That is no veto: the order's hash has a random nonce, so the others can leave that admin out, and `admin set` can't be withdrawn.
Before format 6 only the last signer is told, and only by an upgraded replica.

## Test
`open_rights::an_earlier_copy_of_a_withdrawn_proposal_is_refused`, `policy::proposal_show_notices_a_setting_that_changed_and_came_back`, and the registry's `a_withdrawal_ends_every_copy_of_its_proposal_and_no_other`, which replaces a test of the old rule.
