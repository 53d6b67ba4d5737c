# Expiries filled short disks, and stopped every app's reads

**Found by** a model, as a tester of the core. 0.5.0 has it too.

**How it showed.** On volumes of 96 MiB at their capacity, 75,000 small secrets ended together. The last 29 MiB went, and all reads got 503. On disks that something else had filled, expiries used up the ballast in seconds.

**Cause.** An expiry logs its whole record and frees nothing, and the sequencer made 20,000 a second with no look at the room. They took that of the checkpoint which would have freed them.

**Fix.** A sweep makes one expiry for each 4 KiB of room, and at least one.

**The first fix made a bug,** which another model found as a tester. It also paced the return of secrets after `time set`, so live ones stayed hidden for minutes on full disks. Those go at full speed again, and so can still take the last room. `full_disks_hold_up_no_revival` shows it.

**Cost.** With under 8 MiB of room, watchers hear of expiries later, and their quota and room come back later. With none it is about ten a second. Reads hide an ended secret on time all the same.

**Test.** `expiries_slow_down_as_the_disks_fill_but_never_stop` in `crates/node/tests/rules/lifetimes.rs`.
