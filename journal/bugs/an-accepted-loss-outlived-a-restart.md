# An `--accept-loss` outlived the restart that should have ended it

**Found by** the simulator, as seed 732606.

**How it showed.** The admins accepted the loss of a silent node. Three of five replicas then restarted, the one that had taken the order among them, and that node booted. Half a second later the leader resumed without it. The manual says that the flag ends with such a restart.

**Cause.** The replica that took the order repeats it every 10 ms. The leader remembered the first repeat for as long as it led.

**Fix.** Under that flag, the leader proposes a step only if a repeat has come since its last look, 20 ms before. After 2 s without one it forgets the flag, as a new leader would, and `status` says to run the command again. It needs no format.

| Other option | Why not |
|---|---|
| A time-out alone | The seed's gap was half a second, and any limit leaves such a gap |
| Watch that replica's link | A machine that loses power closes none |
| Correct the manual | The promise can be kept |

A step that was proposed before the restart can still commit after it.

**Test.** `an_accepted_loss_ends_with_the_process_that_took_it`, with restarts 5 s and 0.3 s before the end.
