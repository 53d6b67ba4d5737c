# A late `cancel` undid transit's delete

**Found by** a model, as a tester of the clients.

**How it showed.** A key was to be destroyed, and a `cancel` was held, with 504. Transit's `DELETE` at the same agent got 204. Then the `cancel` arrived, and the key was enabled.

**Cause.** A delete of a doomed key was answered from a read. Only a write [ends the earlier ones in doubt](a-retried-call-applied-again-later.md) by itself.

**Fix.** It ends them first, as the edits of secrets do.

**Cost.** One write, if there is a doubt.

**Test.** `deleting_a_doomed_transit_key_ends_the_changes_in_doubt`.
