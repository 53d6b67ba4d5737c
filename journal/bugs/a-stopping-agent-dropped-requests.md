# A stopping agent left patches unanswered

**Found by** a model, as a tester of the clients.

**How it showed.** Over a link of 140 ms, 9 of 30 patches of one secret got no answer after SIGTERM.

**Cause.** The agent allowed 5 s, which is one step's time. A patch has several, and may wait 30 s for its turn.

**Fix.** Those that still wait get 503, and the rest get 25 s.

**Cost.** A caller that does not read its answer holds the exit up for that long.

**Test.** `a_stopping_agent_answers_the_patches_that_wait_for_their_turn` in `crates/kedge/tests/late_writes.rs`.
