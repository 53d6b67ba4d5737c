# Four tests that a paused machine failed

One run of the suites reported secrets that expired 3 s early, a cluster time 67 s behind, and two lab runs with many unanswered requests. The first guess was a fault in the new rules for slow replicas.

The machine's wall clock had stepped ahead of its monotonic one, as when a VM is paused. Two Python suites each counted 70 s less than their logs' dates did, and a lab test that took 30 s had reached second 57 of its plan, with a gap of 33 s.
Compare the two clocks before tracing such a failure. One of the four also had a real cause, which the rerun showed: the lab reported the toll's two figures as missing in runs without a toll.

`a_frozen_joiner_is_revoked_in_mid_copy` waited for a refusal that a copying node no longer gives. It now opens the joiner's store, and requires that it is not whole.
