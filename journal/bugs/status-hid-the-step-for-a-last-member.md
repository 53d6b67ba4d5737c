# `status` hid the step for a last member that lacks a value

**Symptom.** In seed 43265 of the disasters, on 97bbead8, the cluster never served again. Of its two members one was revoked, and the other had eight damaged values.
`status` said to bring back the second, which was running, and to wait for its copy.

**Cause.** One of two is no majority, so that member could not call the values lost. `node remove --accept-loss` would have let it. But `status` named that step only once a node *had* called values lost.

**Fix.** It also names the step if all of the rest run and are copying, and no running node has the data.

The script then passed, and the seed did not. It also had a cold start, and that order waited for the end of a probation which only it could end. From format 5 it is taken on probation, as a plain removal is.
Calling a value lost erases nothing, so a recovery can undo it.

**Test.** `status_says_how_to_go_on_when_the_last_member_lacks_a_value`.
