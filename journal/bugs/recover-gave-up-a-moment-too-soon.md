# `recover` stopped waiting just as the recovery was about to go on

**Symptom.** On a machine with three times more work than cores, two runs of `recover --accept-loss` exited with 6, and said that the recovery would go on in a moment.

**Cause.** The command waited 30 s. A recovery that accepts a loss takes about 21 s, and a new leader of the registry begins its 15 s again. That a change of leader was the cause in those runs is inferred.

**Fix.** While the registry says that only time has to pass, the command waits on, for 90 s at most. A longer wait in every case would delay the advice to start a node or to name one.

**Test.** `a_recovery_that_is_about_to_go_on_gets_more_time`.
