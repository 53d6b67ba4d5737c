# A copy crawled when only a far joiner had the state

**Found by** the simulator's rollbacks, run by a model developer.

**How it showed.** After a recovery the only whole state was on a joiner in another region. The members copied a quarter of a tiny store in 5 s, and said meanwhile that data was missing.

**Cause.** Bulk questions went only to members and near joiners. Anyone else got every third of the single questions that follow refusals, and each answer ended that run of refusals.

**Fix.** Whoever has given what others lacked counts as a source, until the node is whole. **Cost:** none.

**Test.** `gaps::a_far_joiner_that_alone_has_the_state_gets_the_next_questions_too`.
