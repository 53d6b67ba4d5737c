# The state that a recovery went on from stayed set aside

**Found by** a model, as a tester.

**How it showed.** A member was off during a recovery that lost nothing, and later had to copy. It kept `set-aside/recovery-…` for good, and on a half-full disk its copy never ended.

**Cause.** A node set nothing aside only if the recovery went on from *beyond* its last block. Otherwise it counted on passing through that state again, which a copy jumps over.

**Fix.** It is enough that the recovery went on from that very block, by its hash, or from the applied one if the later ones change nothing. The copy still sets the state aside until it ends or needs the room.

**Cost.** None.

**Test.** `aside::a_node_that_copies_does_not_keep_the_very_state_that_a_recovery_went_on_from`.
