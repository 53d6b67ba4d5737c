# `registry replace` with the slot's own key said that the old machine was shut out

**Found by** a model tester who followed the runbook word for word.

**How it showed.** `kedge key new` refused, since the machine's key file existed, so the operator passed on that key. The command exited with 0, and promised a new root. It had sent no order, and the old process still led.

**Cause.** It [skips the order](replace-after-its-order.md) if the key has the slot, so that a run that was cut short can be repeated. It then printed the usual text.

**Fix.** A key that has the slot is refused if its replica runs, or if it is one of the cluster's first. Otherwise it may be such a repeat, so the folder is made, and the command says that nothing changed and that this key is not shut out.

**Cost.** None.

**Test.** `a_slots_present_key_is_not_said_to_replace_it`.
