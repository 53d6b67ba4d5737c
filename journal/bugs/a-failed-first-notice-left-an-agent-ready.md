# A failed first notice left an agent ready

**Found by** a model, as a tester. Another showed it on a full disk, where the note of a failure could not be made.

**How it showed.** A secret changed while an agent with only `--on-change` was down. The command failed at its start, and it was ready for good.

**Cause.** That notice [never counted](a-restart-made-an-agent-ready.md), since a service may wait for its agent.

**The first fix.** It counts if the agent has replaced files, or the service was told of earlier ones. For a waiting service's sake, the agent is first ready for 10 s, from the first probe that it passes.

**Why not at once.** A service that is deaf, and one that waits for `/readyz`, look the same to the agent: the same folder, and the same failing command. The first needs 503 and the second 200, so no rule is right for both at every moment. Counting at once [was tried](ready-with-an-untold-service.md), and the second never started. A pid file tells them apart.

**Cost.** If such a service takes over 10 s to start, its agent is not ready until the next notice works. One that probes more rarely can miss its time if something else probes too.

**The second fix.** Those 10 s were a wrong answer. The argument above assumes one probe, and nothing requires that. A waiting service now asks `/servingz`, which leaves notices out, and `/readyz` fails at once. The timer and the third state, "behind if it runs", are gone.

**Who must act.** Only a service that waits for `/readyz` of an agent with `--on-change` and no `--pid-file`, whose command fails while it does not run, and whose folder outlasts it. It would now wait for ever, so that is an upgrade step. The manifest that 0.6.0 shipped has a pid file, and works unchanged.
Keeping `/readyz` as it was, and adding a strict probe, would have broken nobody. But every present user of `/readyz` would have kept the wrong answer.

**Tests.** `test_an_agent_does_not_stay_ready_while_its_first_notice_of_a_change_fails` and `a_failed_first_notice_fails_readyz_and_not_servingz`.
