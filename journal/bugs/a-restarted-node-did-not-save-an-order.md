# A restarted node did not save orders while no block was stored

**Symptom.** In seed 523 of the disasters, a plain recovery dropped a new app, although a serving node had it in its view.

**Cause.** That node had restarted, and no majority had stored a block since. In a cluster whose registry had never started cold, a node trusted a new view only after an anchor of its own boot.
So it neither saved the view nor showed it as one to go on from. That rule dates from before format 4, when a cold start left no trace in the view. The command would have said "In the registry only", so no promise broke.

**Fix.** A view without a branch is of a registry that never went back, and counts once any block is stored. That is the rule for every later branch too, and a field of the node goes with the old one.

**Test.** `a_view_needs_no_new_anchor_if_the_registry_has_never_started_cold`. The test of the old rule now starts the registry cold.
