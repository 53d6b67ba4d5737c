# A demoted replica passed `/readyz`

**Found by** a model tester. Of three replicas, one was paused and another restarted, which demotes the paused one. It woke and passed `/readyz`. The third was then killed, and the registry had no quorum. That happened in four runs of five.

**Cause.** The probe read two gauges: "has had a quorum round within a second", and "votes". After a pause both are memories.

**Fix.** Each probe starts a quorum round, waits until the replica has applied what the leader had committed then, and only then looks at its vote. A finished round is not enough by itself: it needs only the view's epoch, which a change of voters leaves alone.

**Wrong turn.** The first version passed every probe. `Monitor::ready_after` kept only its last check, so the data folder's check replaced the new one. The test showed it, and checks now add up.

**Cost.** A probe takes a quorum round, and fails after 0.9 s.

**Test.** `kedge/tests/readiness.rs`.
