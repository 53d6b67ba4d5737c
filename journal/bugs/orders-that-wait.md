# `node remove` said "Done" after it was called off

**Found by** a model tester of the operator's tools.

**How it showed.** Another admin cancelled a removal that was waiting, and the first command exited with 0 while the node was
still a member. The first of two close rotations exited with 1, although its generation was in use.

**Cause.** Each wait looked for the end of its own order, and not for its effect.

**Fix.** A removal is done only if none of its nodes is a member. A rotation is done once any generation is anchored that was not
before its order.

**Cost.** None.

**Test.** `an_order_that_waits_tells_what_another_admin_has_made_of_it` in `crates/kedge/tests/jobs.rs`.
