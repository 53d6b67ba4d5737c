# `max_versions` showed 0 for a secret that kept two

**Found by** a model that migrated a cluster of 0.2.0.

**How it showed.** Vault's metadata had given 2 for a secret that was only ever put. After the migration it gave 0, which to Vault's clients means ten. The limit of two still held. The same happened under any `app quota --versions`.

**Cause.** Since format 3 the number is the app's, and only the nodes know it. The agent guessed it from the history, so it showed only after a version had been dropped, and was too low where room was short.

| Option | Verdict |
|---|---|
| Give the app's quota in `/v1/status` | A second request, and a third for the app's config, which a role may be denied |
| A field in the history | Chosen. One answer, from the rule that the sequencer uses |

**Fix.** From format 7 a history tells how many versions its secret keeps, if that has no settings. A client of 0.6.0 gets no such field. At format 6, and for another app's secret, the guess stays.
A secret that Vault's interface has written still shows its own setting, as in Vault. Otherwise OpenTofu would find a change at every plan.

**Test.** `vaults_metadata_shows_how_few_versions_a_secret_keeps`.
