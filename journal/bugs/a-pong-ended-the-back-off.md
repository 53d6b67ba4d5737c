# A pong ended a client's back-off

**Found by** CI, where `nodes_that_hang_up_after_every_handshake_are_soon_dialled_seldom` counted 12 dials against a limit of 11. It had passed four whole runs before.

**How it showed.** Run alone 120 times, the test failed about 56 times. On 0.5.0 it failed 5 times. So there were two faults, and four passes in a row had been luck.
The first guess, a busy machine, was wrong: load makes it pass more often.

**Causes.**
1. A write now waits for its link's first frame, which names the app. So the new link's ping is always answered first, and that pong reset the count of failed connections.
   A client whose nodes hung up on each write spent its eight dials in 20 ms, where 0.5.0 spread them over about 1.5 s. It then had none for a real fail-over.
2. The test's limit allows one probe in 3 s, but the documented pause is 1 to 3 s, at random. Two short draws exceed it, in any release.

**Fix.** Only a useful answer resets the count. The test keeps its workload and its limit, which three quarters of 96 clients must meet, and it holds every one of them to the documented bound.

**Not done.** Dropping the free first probe, and the credit that the first roster restores, would have met the old limit always. That slows every fail-over to suit a test.

**Cost.** A client whose links only answer pings keeps its pause between dials, 0.5 s at most on average, until its next lease. The test takes 24 s, nearly all asleep.

**Test.** The one above.
