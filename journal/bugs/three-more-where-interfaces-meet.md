# Three more bugs where two interfaces meet on one secret

A model saw the first once, as a tester, on 0.5.0. The model that mended [their kin](the-bin-and-its-versions-disagreed.md) found the others by looking for the same causes.

| Symptom | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A put with a lifetime took the name of a secret that `DeleteSecret` had hidden. Its end erased what was to stay restorable | To a put, a hidden secret is absent, and a lifetime is the whole record's | Such a put is refused, and since a tester's second look so is `restore --app`'s. Keeping the old versions in the bin would not do, since most apps keep no deletes | A new outcome at format 6. At 5 it fails as a condition does | `no_lifetime_begins_on_a_secret_that_is_deleted_whole` |
| Vault's write of `value`, beside a plain secret's first put, left JSON where readers expect bytes | Its read had found nothing, and its write had no condition | It requires that there is still no value, and else reads again | One more read and write in that race. A condition on every such write would refuse busy writers that Vault takes, so a change of an existing secret's kind can still race | `test_a_write_beside_a_plain_secrets_first_put_keeps_it_plain` |
| A `SecretBinary` was deleted, and its name taken. `rollback` brought it back as a `SecretString` | The new secret has the old revisions, but not the old labels | The sequencer notes the binary ones in the new labels | One more effect for such a write. The note goes with the new secret if that expires | `test_a_binary_value_outlasts_a_new_secret_of_its_name` |

A model-written random test then found the first refusal both too narrow and too wide. It let a shorter lifetime replace a deleted secret's own. And since an agent of 0.5.0 deletes as Vault does, it
refused after Vault's delete of any secret that AWS had tagged. That guess is now made only for a secret that AWS created or staged.
`restore --app` had its own copy of that rule, so one such secret stopped a whole batch, and a kept delete still counted. Both now ask `Note::is_restorable`.
