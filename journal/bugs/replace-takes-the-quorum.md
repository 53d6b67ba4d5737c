# `registry replace` took the quorum away

**Found by** a model tester of the operator's tools.

**How it showed.** Slot 2 of three was dead, and the admin typed 1. The command exited with 0, and the cluster was down until a recovery. Replacing two slots before either new machine ran did the same.

**Cause.** Nothing counted the voters that would remain.

**Fix.** The replica that takes the order refuses it if the slot votes, another does not, and the rest would be no majority. A process that has already been replaced does not count.

**Cost.** A replica that must go at once waits until the dead slot has been replaced. Two admins' orders at two replicas in the same instant are each judged alone. No new format.

**Test.** `no_slot_is_replaced_while_the_quorum_needs_it` in `registry/tests/rules/orders.rs`.
