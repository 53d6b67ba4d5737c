# One write id applied twice

**Found by** a model tester of the store.

**How it showed.** An id born above the head, as after a recovery, was turned away. A later retry applied. A minute after the first attempt, a third applied again, over a newer write.

**Cause.** The sequencer's table took in only receipts that decide an id, but dropped an id's entry when any receipt with that id was forgotten. The early refusal lay below the id's birth, so
the check by birth did not notice that the entry was gone.

**Fix.** One function says which receipts bind, for noting and for forgetting.

**Cost.** None.

**Test.** `writes::the_end_of_an_early_refusal_does_not_take_a_later_receipt_along`.
