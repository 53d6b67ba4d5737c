# Suspended replicas left time behind for good

**Found by** a model developer, in the manual's list of limits, and then shown on real processes.

**How it showed.** The replicas' machines slept for 20 s, with true wall clocks. Afterwards a secret whose lifetime had ended was still read, and cluster time
stayed 20 s behind. A laptop with `kedge dev` does the same each night.

**Cause.** Linux stops `CLOCK_MONOTONIC` during a suspension. A replica then saw only a step of its wall clock, which it is built to ignore.

**Fix.** The replica's driver compares that clock with `CLOCK_BOOTTIME`, which runs on, and the vote takes the difference for a pause. Timers keep the old clock.

**What stays.** A hypervisor that stops both clocks looks like a step of the wall clock. `status` reports that once it is over a minute, and `time set` mends it.

**Cost.** Two more readings of a clock for each batch of a replica's inputs. Not measured.

**Test.** Registry: `time::time_catches_up_after_the_replicas_machines_were_suspended`. On processes, a preloaded library stood in for the sleep; no machine was suspended.
