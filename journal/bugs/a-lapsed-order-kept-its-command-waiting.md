# A lapsed order kept its command waiting

**Found by** disaster seeds 24001393 and 24002865 on 915d7564, and 32000485 on a161e500.

**How it showed.** The leader changed after it had asked about a loss. `status` said to run `recover --accept-loss` again, but the first command went on waiting, and so did the simulated admin.

**Cause.** [The fix that lets such an order lapse](a-loss-that-nobody-agreed-to.md) stopped its repeats, and left its call pending.

**Fix.** The call is refused, with the reason. My first form refused plain orders too, which a rule test caught: those have no loss that could lapse.

**Cost.** None. **Tests.** `no_history_is_chosen_by_the_next_leader` and `a_loss_that_was_shown_is_not_taken_by_the_next_leader` now demand the refusal.
