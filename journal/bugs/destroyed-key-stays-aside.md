# A destroyed key stayed in `set-aside/`, and nobody was told

**Found by** a model tester, from the project's own records.

**How it showed.** After a recovery that accepted a loss, a node kept its earlier state, with the seeds of a key that was destroyed later. `status` was silent.

**Cause.** That folder may have the only copy of writes that the recovery left out, so only a person may remove it. Nothing said that it was there.

**Fix.** From format 4 a whole node reports how many such folders it has, and `status` names the nodes and what the folder keeps.

**Cost.** One listing of that folder a second.

**Test.** `aside::a_node_reports_what_stays_set_aside`.
