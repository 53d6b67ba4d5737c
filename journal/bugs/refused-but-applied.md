# An order was refused, and then carried out

**Found by.** A model tester of the operator's tools, with slow syncs at the replicas.

**How it showed.** `format raise` exited with 1, "slot 2 is silent", and the format was raised. `registry replace` exited with 1 and deleted its new folder,
although the slot had been given to the key in it.

**Cause.** Two checks go by what one replica sees at the moment: which replicas read the format, and which vote. The log can't make them. The replica made
them again each time that it looked at a waiting order, also after it had passed the order on, and the command took any refusal as final.

**Fix.** A replica does not refuse by those checks an order that it has passed on. It marks such a refusal as passing, since another replica, or an earlier
call, may have passed a copy on. The command takes it as final only if it has sent the order just once. Otherwise it goes on asking, and in the end exits with 6, which keeps the folder.

**Tried and dropped.** On paper: recording the refusal in the log, so that the first of the two wins. The raise is judged while replicas of the earlier release apply that log.

**Cost.** Such an order can take 15 s to end as unknown, although it was never passed on.

**Test.** `trust::an_order_that_is_on_its_way_to_the_log_is_not_refused`, and `a_passing_refusal_of_an_order_that_was_sent_before_is_no_outcome`.
