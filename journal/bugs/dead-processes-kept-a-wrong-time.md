# A recovery went by the clocks of dead processes

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** The replicas' clocks had been ahead, and were set right at a restart. A recovery then kept the wrong time, which it should have taken back.

**Cause.** A replica remembers its fellows' earlier processes, and took the first that it found for each slot.

**Fix.** Each slot's last word counts.

**Cost.** None.

**Test.** `a_recovery_takes_no_time_from_the_clocks_of_dead_processes`.
