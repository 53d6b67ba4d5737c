# A clock that had been mended stayed outvoted

**Found by** a model that tested wrong clocks on real processes.

**How it showed.** One replica's clock was outvoted, and then mended while it was cut off. A second replica's jumped by 240 s, with the key nodes', and the third died. When the first returned, cluster time leapt with no doubt, and undated reads missed a live lock.

**Cause.** The verdict on a clock stood until a majority agreed again, whatever that clock did meanwhile. So the one wrong clock set the pace alone.

**Fix.** The verdict ends once that clock has moved against the leader's timer, and shows cluster time. Either test alone would be too wide: a clock with a wrong rate always moves, and a slow one reaches cluster time during an outage.

**Cost.** A clock that is ahead and has stopped counts again once cluster time reaches it, if another replica is down then. The time is then in doubt until that one returns.

**Test.** `a_clock_that_was_mended_unheard_speaks_against_one_that_has_leapt_since`.
