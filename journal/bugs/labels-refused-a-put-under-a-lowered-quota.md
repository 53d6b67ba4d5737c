# Labels got a put refused under a lowered quota

**Found by** [the model of a secret](../secret-lives.md), at seed 650593. It was first taken for [the known issue](versions-that-others-had-asked-for-refused-a-put.md), but that counts only a quarter of the quota.

**How it showed.** A secret had many versions, which AWS's interface lists in its labels. The quota was lowered, and a put to another name got 429, with current values at a quarter of it.

**Cause.** Only old versions above the quota showed that it had been lowered. Labels above it, alone or with those, counted in full.

**Fix.** Old versions and labels have a joint limit, which is the quota and 256 bytes for a rollback's note. No write takes them past it, so whatever lies above it is forgiven.

**Not chosen.** Forgiving labels with no such limit would let an app hold over twice its quota. So would forgiving all once they are above it, since a delete's note needs no room. Going by an app's former quota would free nearly every app, as each begins with 2 GiB.

**Cost.** An app with large labels drops old versions sooner. Above the limit, a write that adds to the labels can be refused.

**Tests.** `test_a_list_of_dropped_versions_gets_no_put_refused` in `python/tests/test_secret_lives.py`. `labels_and_old_versions_together_take_no_app_past_its_bound` in `node/tests/rules/quotas.rs` holds the bound.
