# An honest measure

0.1.0's lab left the time without a majority, and the recovery from it, out of every figure. It printed 0.9996 for a run in which 44% of
requests failed. On real machines it could not cause faults, and it took a guess at the clocks. This is how each was mended.

## What counts

| Option | Verdict |
|---|---|
| Leave out the outage, but not the recovery | Still lets a workload choose its own share, by the length of its outages. |
| Count everything, and nothing else | Honest, but a 10 s stall then hides whether the next 0.4 s or 3 s were lost too, which is the part that the code decides. |
| Count everything, and beside it the late requests that nothing excuses | Chosen. |

The excuse is narrow on purpose. It goes by when a request was made, and by the faults in force, never by what the cluster did. A leased derive is excused only after 8 s without
a majority, though most leases end sooner, so the avoidable count errs against Kedge. Percentiles had the same hole, since they were over the answered requests: a
refusal now waits 2 s.

"How long requests stayed late" first meant the last late request before the next fault. One stray, 20 s later, would then set the figure. It now ends at the first 2 s without one,
and the strays still show in the count.

## Clocks

With a guessed 25 ms, one run of 0.1.0 showed 7 reads that were 50 to 66 ms stale, and nobody could say whether they were. The load machines' clocks drift by up to 26 ms in 1,000 s.

| Option | Allowance between regions 80 ms apart |
|---|---|
| Causality alone: the other clock was read somewhere inside the exchange | 40 ms each way, worse than the guess |
| The quickest exchange's midpoint, as NTP takes it | Under 1 ms, but with no bound if the two directions differ |
| Each direction takes at least 45% of the stated round trip | 4 to 6 ms. Chosen |

Samples are 4 s apart, and a request gets the hull of the two around it, so a drift or a step between them needs no model.

## One command on every machine

A driver that sends commands to agents is the usual design. It needs a remote shell or something like one, and its faults arrive as fast as it can dial: 0.1.0's hand-made partitions took
up to 1.5 s to reach every machine, which is as long as the pause that they were to measure. Here the plan is a function of the workload and the seed, so each machine computes it, and strikes on its own
corrected clock. The same `Injector` runs on one machine and on many; a server that is elsewhere ignores what is done to it.

- **Who leads** is the one thing that the seed can't say. If each machine asked at the moment of the fault, the slower ones would see the faster ones' blow. So all ask 2 s ahead, and the check refuses a run in which they disagreed.
- **A partition** by a `blackhole` route fails `connect` at once, which is kinder than any real cut. Routing into a tunnel device that nobody reads loses packets in silence.
- **A one-way cut of packets is not a one-way cut of bytes.** The proxy lets one direction flow for ever. Real TCP stalls both ways once the acks stop, and after a heal waits for its own back-off. Both are worth running.
- **A rollback** of 6 GB by copying takes longer than the catch-up that it is to time. It is now a rename.
