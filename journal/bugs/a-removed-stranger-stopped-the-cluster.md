# A removed stranger stopped the cluster

**Found by** the simulator, in disaster seeds 500790, 502781 and 503296 at d15b356d.

**How it showed.** An admin with a slow clock accepted a loss, and then removed a node that it had given up. That node objected, and the cluster stopped.

**Cause.** A removed node dates its memory by its last service, which a slow clock puts after the founding's number. The registry allowed for that only once the process had attested that it had left. It objects before that.

**Fix.** The registry also goes by its own record of the removal. That silences no new witness: the same objection was already passed over a moment later, and one that has served since the founding still counts.

**Cost.** None.

**Test.** `a_removed_stranger_stops_nothing_before_it_has_attested_again`. The three seeds pass too.
