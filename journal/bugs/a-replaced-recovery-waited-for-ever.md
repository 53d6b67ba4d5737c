# A recovery that had been replaced waited for ever

**Found by** disaster seed 201677 at 48319856.

**How it showed.** The admins ran a plain `recover` at one replica, which could form no group, and later `recover --accept-empty --accept-loss` at another. Two nodes had lost their disks, so only the second could end. It never did, and its command kept advising `kedge recover --accept-loss`.

**Cause.** The first replica still held the plain order. The second order formed a group, and the plain one was recorded 10 ms after it, in its place. That is meant: only an order that accepts a loss must have seen the one before.
But a recorded recovery was answered "wait" until the cluster served, whichever order was under way.

**Wrong guess.** That the two nodes refused a registry with other admins. `status` calls a node that has no slot yet silent, and the trace of messages showed that both answered.

**Fix.** An order that accepts a loss is refused, with "run it again", once another is under way in its place. The log and the messages are unchanged.

**Cost.** Of two admins who run `--accept-loss` at once, the first now gets that refusal.

**Test.** `an_order_to_accept_a_loss_is_told_that_a_plain_one_has_taken_its_place`.
