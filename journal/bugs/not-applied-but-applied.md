# The command said "not applied" for changes that were

**Found by** model testers of the clients, the connectors and the operator's tools.

**How it showed.** `keys rotate`, `import`, `secret rotate` and `node remove` exited with 5 after their change was made. `put`
exited with 1 if it could not print the version.

**Cause.** Each took more than one step, and gave the last step's error as the whole command's: a read that follows, a retry, or
the printing. A bulk command also dropped its other writes in flight at the first failure. `publish` did the same with a petition
that got no answer.

**Fix.** The doubt is kept in one place, `exit.rs`. Once a write or an order was or may have been applied, silence and local
failures give exit 6. A bulk command's retry keeps an earlier doubt, and after a failure it awaits the writes that are out. `keys`
prints the new version if it can't show the key.

**Cost.** An import that stops half-way for an outage exits with 6, not 5.

**Test.** `a_change_is_never_called_not_applied` in `crates/kedge/tests/truth.rs`, and `a_doubt_outlasts_later_refusals`.
