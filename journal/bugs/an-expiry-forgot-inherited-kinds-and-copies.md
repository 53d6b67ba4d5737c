# An expiry forgot the kinds and copies of inherited versions

**Found by** two models, each while it fixed other bugs in secrets.

**How it showed.** A deleted secret was kept, and a new one with a lifetime took its name and expired. `rollback` then brought a `SecretBinary` back as text, with exit 0, and a destroy left a rotation's copies readable.

**Cause.** Both facts are in the new secret's labels, and what remained of it had none.

**Fix.** What remains has labels with just those two facts. Readers and the sequencer work them out from the expired record, and its erasure stores them.
Keeping the labels whole would have been simpler, but the expired secret's tags and stages would have come back with an undelete.

**Cost.** That erasure waits for the labels if they are not cached. No format changes. A sequencer of 0.5.0 still forgets.

**Tests.** `inherited_copies_stay_copies_after_the_new_secret_has_expired` in `crates/node/tests/rules/lifetimes/stages.rs`, and `test_a_deleted_binary_whose_name_has_expired_comes_back_as_one`.
