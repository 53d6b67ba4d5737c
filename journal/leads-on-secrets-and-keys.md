# Leads on secrets, keys and backups

Models that tested or fixed 0.5.0 had suspected these. Unless a test is named, the verdict is a model's, from reading the code.

| Lead | Verdict |
|---|---|
| A restore revives clients that were revoked after the backup | Shown, and was listed as a known issue with its test |
| A key that is restored alone loses its pending destruction | So by design, and backup.md says it. Undoing a destruction is what the command is for |
| An imported key version can take a number that a lost history gave out | True, and no fix exists: an import must keep its numbers, and nothing remembers a lost history. [A destroyed key's](bugs/an-import-took-a-destroyed-keys-numbers.md) are now kept |
| `restore --dev` lacks a drill's guards, so `repoint` moves real profiles to it | Ruled out. Every restore but a replacement is marked as a drill, which `repoint` refuses. Only the old CAs are not revoked there |
| A second restore starts below the first | [Fixed](bugs/a-second-restore-began-lower.md), if it finds the first one's note |
| After a pending put, `previous` gives the current value | Fixed: `test_a_pending_value_is_never_the_previous_one` |
| No alert shows that a scheduled rotation has stopped | Fixed at format 6, by `KedgeKeyRotationOverdue` |
| `rollback` and `restore --app` can show a mix | True past one write's size, and in the other cases that history.md lists. api.md now agrees with that page |
| `restore --app` writes no labels | It now writes the kind, and an erased secret's tags and description. Stages name versions that it does not write |
| A new secret on a kept name loses the old labels | So by design. Its old versions [keep their kinds and copies](bugs/an-expiry-forgot-inherited-kinds-and-copies.md) |
| An imported cipher keeps its limit of 2^32 messages | True of the cipher, whose ciphertexts its former home must open. A rotation ends it |
| One lost value fails a whole `BatchGetSecretValue` | Ruled out. Each history is read first, and a name that fails there is left out of the joint read |
| An SDK's retry of an alias call reports a failure after it applied | Ruled out for SDKs that mark their retries. The agent asks whether the call's idempotency key was used |
| Vault's ciphertexts of over 1,000,000 bytes don't open | True, and refused with advice: `test_a_large_ciphertext_from_elsewhere_opens_also_after_a_rewrap`. A use is one message of at most 1 MiB, and no key leaves a node, so more needs a use that spans messages. That was not tried |
| `RestoreSecret` through an agent of 0.5.0 races a forced delete | True, and [no fix exists](bugs/limits-of-old-agents.md). Its request is Vault's `undelete`, which must bring a kept delete back |
| A first lifetime is refused after Vault's delete of a secret with a stage | [Fixed](bugs/vaults-delete-barred-a-lifetime.md) |
| A restore into a key in use is interrupted, and its repeat applies the backup's settings | [Fixed](bugs/a-repeated-restore-disabled-a-live-key.md) |

`the_cluster_of_0_5_0_opens_whole` and `the_backups_of_0_5_0_restore` already read that release's stages, and its keys' ciphertexts, signatures and HMACs.

## The model's long run

[The model](secret-lives.md) ran 3,250 fresh sequences, from seed 500000, on 29a119d5. The aim was 5,000, but the machine was shared and time ran out. It was the model from before `rollback` named imports and deleted whole secrets, and 26 differed.
Those were run again on the next fixes, with a copy of the model that allows both. Four still differed, and are known issues: a rollback that reopens an undeleted version, a staged version that gets a put refused, a restored lifetime after Vault's delete, and `previous` after a pending put.
Two had shown a repeated `rollback` exiting with 3, which is fixed. That copy was later found too lenient about when a whole secret may be deleted.
