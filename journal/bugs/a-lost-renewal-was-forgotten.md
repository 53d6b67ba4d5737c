# A lost renewal was forgotten while its call still waited

After a cut of 8 s, a few of 200 simulated clients stayed late for up to 1.4 s. All were answered about 9.8 s after the cut began, which is one renewal's interval and its call's time-out.

A path forgets a request 4.5 s after it was last sent, but a renewal's call lasts 8 s. If derives took all the probes for that long, the call had nothing left to repeat, and its attempts stayed open.
Without a lease no derive could probe either. A path now keeps its newest renewal, which left 0.79 s.

My first guess was the second for which a renewal waits before it is repeated. Shortening that whenever no node is heard gained nothing, before the fix or after, and is not kept. The rest is not traced.
