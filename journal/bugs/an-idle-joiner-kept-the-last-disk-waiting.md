# An idle joiner kept the last disk waiting for 30 s

**Symptom.** In seed 2724 of the disasters, a recovery missed its bound of 90 s. For the first 30 s `status` said that no running node had the master secret, while two that had it waited to join.

**Cause.** The only member and the only joiner had been emptied. A joiner on trial gives way after 2 s, but this one had been admitted while the cluster was well, and such a one gets 30 s.

**Fix.** While no member stores blocks, any idle joiner gives way as one on trial does.

**Test.** `while_no_member_stores_blocks_an_idle_joiner_gives_the_next_its_turn`.
