# Admins whose `admin set` was given up can still order a recovery (open)

**Found by** a model tester of recoveries.

**How it showed.** An accepted loss gave up the `admin set` that had added an admin. Later two nodes were off, and that admin alone ran `recover --accept-loss` and agreed to the loss. Acknowledged writes were gone.

**Cause.** A registry that went back must take `recover` from admins whom it has forgotten. So any signed line that goes on from the present admins counts, and nothing notes that a loss has ended one. That loss may never have heard of it.

**No fix was tried yet.** Refusing such a line unless the registry is in doubt would leave every power cycle. A change of admins would have to name the era that it was signed in, so that an accepted loss ends all earlier ones. Until then, another `admin set` ends the line.

**Test.** `known_issue_an_admin_set_that_was_given_up_still_orders_a_recovery` in `registry/tests/rules/branches.rs`.
