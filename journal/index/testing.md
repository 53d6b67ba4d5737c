# Testing

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Which open bugs run in CI](../which-open-bugs-run-in-ci.md) | 0.8.0 | current |
| [The trail's anchor in the simulator](../the-anchor-in-the-simulator.md) | 0.8.0 | current |
| [Mending 0.7.0: what is done, and what to take next](../mending-0.7.0.md) | 0.8.0 | current |
| [The checks that changed since 0.7.0](../changed-checks-since-0.7.0.md) | 0.8.0 | current |
| [Toward 0.7.0: what is open, what waits in the history, and what to take first](../toward-0.7.0.md) | 0.7.0 | replaced by [Releasing 0.7.0: what was checked, what was not, and what to take first](../releasing-0.7.0.md) |
| [Testing 0.7.0: proofs, kept nodes and leaping clocks](../testing-0.7.0-rollbacks.md) | 0.7.0 | current |
| [Testing 0.7.0: reads, restores, the agent and leases](../testing-0.7.0-reads-restores-and-the-agent.md) | 0.7.0 | current |
| [Releasing 0.7.0: what was checked, what was not, and what to take first](../releasing-0.7.0.md) | 0.7.0 | current |
| [Mending 0.6.0: what is fixed, what is open, and what to take first](../mending-0.6.0.md) | 0.7.0 | replaced by [Toward 0.7.0: what is open, what waits in the history, and what to take first](../toward-0.7.0.md) |
| [Long runs before 0.7.0](../long-runs-before-0.7.0.md) | 0.7.0 | current |
| [Freezing 0.7.0](../freezing-0.7.0.md) | 0.7.0 | current |
| [Freezing 0.6.0, with a recorder that stays](../freezing-0.6.0.md) | 0.7.0 | current |
| [The failing seeds before 0.7.0](../failing-seeds-before-0.7.0.md) | 0.7.0 | current |
| [What clients are told: the check and its runs](../evidence/true-answers.md) | 0.7.0 | current |
| [The simulator in full: its faults, invariants and runs](../evidence/simulator.md) | 0.7.0 | current |
| [Secrets' lives: steps and limits](../evidence/secret-lives.md) | 0.7.0 | current |
| [Rights' lives: steps and limits](../evidence/rights-lives.md) | 0.7.0 | current |
| [Mutations, and their last full run](../evidence/mutations.md) | 0.7.0 | current |
| [The models: their sizes, and what each rule prevents](../evidence/models.md) | 0.7.0 | current |
| [The model test](../evidence/model-test.md) | 0.7.0 | current |
| [The lab in full: workloads, reports, tolls and many machines](../evidence/lab.md) | 0.7.0 | current |
| [Keys' lives: steps and limits](../evidence/key-lives.md) | 0.7.0 | current |
| [The independent check: what it checks, and its runs](../evidence/independent-check.md) | 0.7.0 | current |
| [The fuzz targets, and their runs](../evidence/fuzzing.md) | 0.7.0 | current |
| [An hour of faults](../evidence/an-hour-of-faults.md) | 0.7.0 | current |
| [CI in half the time](../ci-in-half-the-time.md) | 0.7.0 | current |
| [The checks that changed since 0.6.0](../changed-checks-since-0.6.0.md) | 0.7.0 | current |
| [The earlier releases' cases, on 0.7.0](../cases-before-0.7.0.md) | 0.7.0 | current |
| [Checking what clients are told](../true-answers.md) | 0.6.0 | current |
| [A model of a secret, and what it found](../secret-lives.md) | 0.6.0 | current |
| [Rights' lives](../rights-lives.md) | 0.6.0 | current |
| [Progress while faults last](../progress-while-faults-last.md) | 0.6.0 | current |
| [Mending 0.5.0: what the fixes broke, what they cost, and what is open](../mending-0.5.0.md) | 0.6.0 | replaced by [Mending 0.6.0: what is fixed, what is open, and what to take first](../mending-0.6.0.md) |
| [Leads on secrets, keys and backups](../leads-on-secrets-and-keys.md) | 0.6.0 | current |
| [Leads on recovery, upgrades, disks, rights and audit](../leads-on-recovery-and-access.md) | 0.6.0 | current |
| [Leads on outages: what became of each](../leads-on-outages.md) | 0.6.0 | current |
| [The leads on clients, caches, watches and folders](../leads-on-clients.md) | 0.6.0 | current |
| [Leads on revocations and the audit trail](../leads-on-access.md) | 0.6.0 | current |
| [Keys' lives, and transit beside Vault](../key-lives.md) | 0.6.0 | current |
| [Checks and promises that changed since 0.5.0](../checks-changed-since-0.5.0.md) | 0.6.0 | current |
| [Record what a release stores and sends](../record-what-a-release-stores.md) | 0.5.0 | current |
| [Long runs before 0.5.0](../long-runs-before-0.5.0.md) | 0.5.0 | replaced by [Long runs before 0.7.0](../long-runs-before-0.7.0.md) |
| [An oracle for foundings](../an-oracle-for-foundings.md) | 0.5.0 | replaced by [An oracle with one excuse](../an-oracle-with-one-excuse.md) |
| [A model of foundings, with disk keys and revocations](../a-model-of-foundings.md) | 0.5.0 | current |
| [Rounds of rollbacks in the simulator](../rounds-of-rollbacks.md) | 0.4.0 | replaced by [An oracle with one excuse](../an-oracle-with-one-excuse.md) |
| [The long runs before 0.4.0](../long-runs-before-0.4.0.md) | 0.4.0 | replaced by [Long runs before 0.5.0](../long-runs-before-0.5.0.md) |
| [Which checks can fail](../which-checks-can-fail.md) | 0.1.0 | current |
| [What the simulator found](../what-the-simulator-found.md) | 0.1.0 | current |
| [What the models found](../what-the-models-found.md) | 0.1.0 | current |
| [Read the code against what it relies on](../reading-against-the-sources.md) | 0.1.0 | current |
| [Hostile hosts around an unmodified binary](../hostile-hosts.md) | 0.1.0 | current |
| [Fault tests on real processes](../fault-tests-on-real-processes.md) | 0.1.0 | current |
| [An independent check](../an-independent-check.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [Two tests shared their witnesses](../bugs/two-tests-shared-their-witnesses.md) | 0.8.0 | current |
| [Two rivalries that the simulated admin could not end](../bugs/two-rivalries-that-the-simulated-admin-could-not-end.md) | 0.7.0 | current |
| [The simulated admin never named a node twice](../bugs/the-simulated-admin-never-named-a-node-twice.md) | 0.7.0 | current |
| [The oracle forgot an earlier loss](../bugs/the-oracle-forgot-an-earlier-loss.md) | 0.7.0 | current |
| [A test took killed nodes for stopped ones](../bugs/a-test-took-killed-nodes-for-stopped.md) | 0.7.0 | current |
| [A test of revocation forgot the library's old lease](../bugs/a-test-forgot-the-old-lease.md) | 0.7.0 | current |
| [A lab test failed now and then for a taken port](../bugs/a-lab-test-took-the-other-labs-port.md) | 0.6.0 | current |
| [Three errors of the lab](../bugs/three-errors-of-the-lab.md) | 0.5.0 | current |
| [The tests' Kubernetes API server never came up](../bugs/the-tests-api-server-never-came-up.md) | 0.5.0 | current |
| [The oracle missed a loss that the admins had accepted](../bugs/the-oracle-missed-an-accepted-loss.md) | 0.5.0 | current |
| [Four tests that a paused machine failed](../bugs/tests-that-a-paused-machine-failed.md) | 0.5.0 | current |
| [The oracle forgot a restoration that was made during a recovery](../bugs/oracle-forgot-a-restoration.md) | 0.5.0 | current |
| [Eleven mutations had stopped testing their rules](../bugs/later-rules-masked-mutations.md) | 0.5.0 | current |
| [The independent check excused too much, and once failed by chance](../bugs/witness-excused-too-much.md) | 0.4.0 | current |
| [The test of slow readers needed a fast machine](../bugs/the-slow-readers-test-needed-a-fast-machine.md) | 0.4.0 | current |
| [The tests' fake beacon died of a stray datagram](../bugs/the-fake-beacon-died-of-a-stray-datagram.md) | 0.4.0 | current |
