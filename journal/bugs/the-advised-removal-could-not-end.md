# The removal that `status` advised could not end

**Found by** a model, as a tester of the roll call, on real processes.

**How it showed.** After a power cut most members stayed off, and the rest had missed a write. `status` advised `node remove --accept-loss`, which then waited for ever.

**Cause.** It advised `recover --accept-loss` only once every member said that its peers lacked the data. A node whose peers are silent never says so.

**Fix.** While only a minority runs after a cold start, and none has the head, the advice on the roll call and on the removal names that recovery too. It says "if they don't catch up", since they may lack only empty blocks.

**Cost.** None.

**Test.** `status_leads_a_lone_survivor_that_has_missed_a_write_past_the_removal`, on real processes.
