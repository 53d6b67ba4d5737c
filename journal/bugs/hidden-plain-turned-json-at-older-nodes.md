# A plain secret that a rollback hid turned into JSON at older nodes

**Found by** a model tester of the clients.

**How it showed.** At nodes of 0.3.0, `rollback` hid a plain password. Vault's next write of `value=new` stored `{"value":"new"}`.

**Cause.** `rollback` left [no mark](plain-secret-turns-json.md), since a node can tell a hidden value's kind. Older ones can't.

**Fix.** A rollback that can't see all changes, as none can at those nodes, first marks the kind as the agent does.

**Not taken.** Refusing the write when the kind is unknown, which is how every deleted JSON secret looks there.

**Cost.** Such a rollback reads each secret that it hides, and writes a plain one twice. While only some nodes are older, it may hide at a newer one, with no mark.

**Test.** `a_plain_secret_that_a_rollback_hid_at_older_nodes_stays_plain` in `crates/kedge/tests/upgrade.rs`.

**The fix made a worse bug,** as the next model tester showed. Those nodes take no mark past the quota, so a bad deploy that had filled it could not be hidden. Such a secret is now hidden
with no mark, as before. `a_rollback_at_older_nodes_hides_what_has_filled_the_quota` shows it.

**Since then,** release 0.5.0 has deleted this workaround and its tests, as its clients need nodes of 0.4.0 or later.
