# `status` said both to keep a stranger's disk and to move it away

**Symptom.** In seed 1520 of the disasters, only strangers had the master secret. The first finding said to move no data away, and a later one told each stranger to move its `data/` away. The simulated admin followed the later one.

**Cause.** A node's remedy went by its refusal alone.

**Fix.** During a recovery, or while the data or the secret is missing, the finding says to keep a stranger's disk.

**Test.** `status_leads_back_to_a_stranger_that_has_the_last_disk`.
