# A stopping leader handed over to nobody

**Found by** a model tester of [the restart beside a lost replica](a-restart-beside-a-lost-replica.md).

**How it showed.** One replica of three died, and a second was restarted twice within 10 s. The registry then had no quorum.

**Cause.** Having lost two links at once, the survivor blamed itself, and was unfit to lead for 10 s. So the stopping leader kept the lead, and a stopping leader demotes nobody.

**Fix.** Among three slots, a stopping leader with no fit successor hands over to any voter that has the log and is staying.

**Cost.** None: it was going anyway.

**Test.** Consensus: `shrunk::a_stopping_leader_hands_over_to_the_last_voter_even_if_that_blames_its_links`.
