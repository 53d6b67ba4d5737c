# An idle agent put a denial into the audit trail

**Found by** a model tester of the audit trail.

**How it showed.** Each agent with a narrow role left a `forbidden` record at its start, though nobody had asked it anything.

**Cause.** It listed `.vault-deleted/`, to migrate what release 0.1.0's agent had stored there, and took a denial for an empty folder. It did the same before each undelete, destroy and purge.

**Fix.** No request looks there any more. One sweep at the start migrates the copies, and only if the certificate itself says that it may write everything, as those of 0.1.0's writing agents did.

**Not taken.** Leaving that folder's denials out of the trail, which would hide real attempts to read deleted values.

**Cost.** An app that still has such copies, and whose agents all have roles or log in, must run one with a `--write` profile once.

**Test.** `an_agent_with_a_role_is_denied_nothing_that_it_was_not_asked_for` in `crates/kedge/tests/agent.rs`.
