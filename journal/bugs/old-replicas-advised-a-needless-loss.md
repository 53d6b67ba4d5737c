# Old replicas advised a needless loss

**Found by** a model that tested the upgrade to 0.7.0 on real processes, in 4 of 4 runs.

**How it showed.** After the raise, the replicas' machines go back to snapshots with 0.6.0. They can't read the key nodes, call them silent, and advise `--accept-loss`. Upgrading them loses nothing.

**Cause.** The command passed the old release's advice on, and did not note a raise that it had carried out.

**Fix.** It notes that in its logbook. If a recovery does not end while the registry has an earlier format than the logbook, the command says to upgrade the replicas first. It says so before it shows any loss.

**Test.** `replicas_from_before_a_raise_are_to_be_upgraded_before_any_loss` has only the condition. The whole scene needs an earlier release and a minute, and is not kept.
