# The new ways to end a credential did not hold everywhere

Found by a model, as a tester of the fixes for [certifiers](a-dismissed-certifier-read-on.md), [renewals](an-ended-certificate-came-back.md), [restores](a-restore-revived-revoked-clients.md) and [issuers](an-issuer-with-a-new-name-and-keys.md).
Most have one cause: the new endings were no revocations, so they lacked what proposals, recoveries and restores do for those.

| Symptom | Cause | Fix |
|---|---|---|
| A waiting `delegate add` brought back clients that were cut off since | Its basis had only the key's duties | It has the certificates' ends too |
| `recover --keep` undid the other history's `delegate remove` and `renewals off` | The merge knew neither | It takes both |
| Undoing a hostile admin's revocation of the own CAs ended every renewed certificate | Whether renewals are on was read from the trusted CAs | The policy has its own word for that, and `off` changes the mark too |
| Removing a present admin's duty cut off her clients in every app | She was disowned whole | Only her duty's apps end |
| After a restore, `delegate remove` spared an old certifier that had a new duty | The command looked only at the duty | It looks at both |
| A restore missed newer CAs, retired roots, lengthened revocations and the keys' date, and kept a withdrawn key for `ca restore` | It went by what the backup lists | It takes those, and names a destroyed app's clients as unknown |
| A waiting `add-issuer` brought back a key that had come and gone, or missed a twin | Its basis had only listings with a key in common, undated | It has presumed twins, and the keys' date. A new listing's has all with its `iss` |
| `root retire` cut off plain clients whose `root ca` came before the raise | Their number began at 0 | The raise sets it |

## Cost and what stays
Two waiting proposals for new issuers with one URL end each other. A recovery does not take another history's `off` that an `on` followed, or the end of a present admin's duty.
A certifier that was named after a backup must be added in the restored cluster before it can be removed.

## Test
The last three of the registry's `proposals`, and `it_takes_newer_revoked_cas_and_ended_certificates_but_no_destruction`. The fifth, seventh and eighth rows, and most of the sixth, have only the tester's scripts.
