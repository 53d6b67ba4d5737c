# One old entry let replicas follow their clocks' step back

**Found by** the simulator's long run, in seed 7666.

**How it showed.** The registry had no quorum for 3 s, and all wall clocks stepped back by about as much. Afterwards cluster time was 3.8 s behind, with no doubt shown, and made that up at only 1%.

**Cause.** A replica follows a step back if it lands just past a cluster time that is moving. The new leader applied one entry from before the outage, which passed for that.

**Fix.** Cluster time must have kept moving for 2 s. By then it has caught up with the votes, and the clock is behind it.

**Cost.** A replica whose wrong clock is mended just after an outage takes it up to 2 s later.

**Test.** `a_move_from_before_an_outage_bears_out_no_step_back`.
