# After a long pause, a replica that had missed it vouched for the old time

**Found by** a model tester. It was a known issue without a test.

**How it showed.** The servers were paused for over 5 minutes. One replica's clocks stood still meanwhile, and another replica did not come back. For 2 s, a secret that had ended in the pause was read.

**Cause.** A replica that has missed a pause learns of it from a vote that leaps ahead, and then drops the votes that it has. But after a long pause a replica with right clocks withholds its vote for 10 s, so nothing leapt.
The first replica counted its own old vote and the absent replica's last one, which lasts 2 s. That is a majority.

**Fix.** A vote that is newly withheld makes the others lapse, as one that leaps does. Earlier releases withhold votes in the same way, so it needs no format.
The first fix gave the two one flag and one limit. A model tester showed that it failed beside a clock that was 1.3 s ahead already, and 12 s after a short pause. Each now has its own, and a leap counts by how much the lead has grown.

**What stays.** A replica's leaps make votes lapse once in 30 s, or one host could hold up every answer by swinging its clock. So a second missed pause of under 5 minutes within that time is a known issue. Any such limit leaves a window.

**Cost.** When one replica's clocks jump by over 5 minutes, the others hold their answers for one round of votes at that jump, and again 10 s after it. A hostile host can cause that every 8 s.

**Test.** `a_replica_that_missed_a_pause_does_not_count_a_vote_from_before_it` in `registry/tests/rules/time.rs`. Without the fix, a minute's pause passes and a month's fails.
