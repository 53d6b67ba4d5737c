# `rollback` blamed a change for a refused lifetime

**Found by** a model, as a tester. An earlier fix had caused it.

**How it showed.** At format 5, a secret that AWS's interface had made was to get its lifetime back, and its newest version was deleted. Every run exited with 4, and said that it had changed meanwhile.

**Cause.** Below format 6 the command makes a plain put, and one with a lifetime is refused on a secret that may be restorable.

**Fix.** The plan sees that, says to undelete the secret or raise the format, and exits with 3.

**Cost.** Release 0.5.0 restored such a secret in one run.

**Test.** `a_hidden_secret_that_aws_made_takes_no_put_with_a_lifetime` in `crates/kedge/src/service/rollback/mod.rs`.
