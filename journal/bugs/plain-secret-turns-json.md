# A password turned into JSON after Vault's delete

**Found by** a model tester of the clients.

**How it showed.** After `kedge put`, `vault kv delete` and `vault kv put NAME value=new`, services read `{"value":"new"}` as
their password.

**Cause.** The agent keeps a secret plain if its newest readable value is. After a delete or a destroy none may be readable, or
only an older one of the other kind.

**Fix.** Before it deletes or destroys, the agent works out whether the history would still tell the kind. If not, it first marks
it, by one byte of white space after the labels' JSON. Every release's parser passes over that, so it needs no format. Secrets
that were always JSON get no mark.

**Not taken.** Refusing `value=` after any delete, which breaks programs that only ever used Vault's interface. Having the node
look at the hidden value, which fails for a destroyed one.

**Cost.** One more read for each delete or destroy, and for a plain secret one more write, which the audit trail shows. What an
older agent deleted has no mark.

**Test.** `test_a_secret_keeps_its_kind_while_no_value_can_be_read` in `python/tests/test_limits.py`.

**The first fix passed over a mark that the quota refused,** as a model tester showed. The sequencer now takes labels of up to
five bytes whatever the room, which is the mark alone. Another tester showed that a full app could then not delete a secret that has labels
too. So it also takes the present labels, known by their hash, with the one byte of the mark. `a_full_app_can_mark_its_labels_once` shows it.

**A value that `rollback`, the library or an older agent hid had no mark.** The agent now also asks the node whether a hidden newest
value is a JSON object. The question is a version's number that no version has, since an older node hangs up on a new kind of
request. That tells a reader one bit of a deleted value, as the mark does. The node at first went by the first and last characters, and
took JSON lines for an object, as a model tester showed. It now checks the grammar, by hand: with `serde_json` in the store, types could
no longer be inferred in the crates above it. What an older agent destroyed is gone, and nothing can tell its kind.
`test_a_secret_that_a_rollback_hid_keeps_its_kind` shows it.
