# A restart forgets which clock was outvoted (open)

**Found by** a model tester of the core, on real processes.

**How it shows.** One of three replicas has a clock 400 days ahead, which `status` names. Another is down, and all is served. After a planned restart of either that runs, every derive gets 503, until the third returns.

**Cause.** [The verdict](one-replicas-clock-stopped-service.md) is about one process's clock, and is kept in memory. Two clocks that disagree can't make a new one.

**Why it stays.** No fix was built. The verdict could be kept for the slot, and told to a new process. But a restart is just when a clock changes. If the outvoted one is mended, and the other boots wrong,
an inherited verdict lets that one wrong clock set the time, with no doubt shown. A safe fix must also show that each clock is as far from cluster time as it was. Today's fault is a refusal, which takes a warning that
was left standing and two more events.

**Test.** `time::known_issue_a_restart_beside_a_stopped_replica_forgets_which_clock_was_outvoted`.
