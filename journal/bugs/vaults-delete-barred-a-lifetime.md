# Vault's delete barred a first lifetime

**Found by** [the model of a secret](../secret-lives.md).

**How it showed.** After Vault's delete of a secret that `CreateSecret` had made, or that had a stage, a put with a lifetime was refused, and `restore --app` of one exited with 3.

**Cause.** A lifetime must not erase what `DeleteSecret` keeps. An agent of 0.5.0 sends the same request for both deletes, so the sequencer took every hidden newest version of such a secret for a `DeleteSecret`.

**Fix.** The sequencer notes a delete that can't be one: any that names its versions, a rollback's, and from format 6 a new request for Vault's delete of the newest.
That opened a gap, since `DeleteSecret` wrote nothing if every version was hidden already. It now always leaves its note.
Seed 641984 then showed a newest version that a kept delete had hidden, after an older one was undeleted. That is noted too.

**Cost.** Those deletes also write the labels. Before format 6, Vault's delete of the newest first asks for the cluster's format.

**Test.** `test_only_delete_secret_bars_a_lifetime` in `python/tests/test_secret_lives.py`. The model no longer allows the refusal.
