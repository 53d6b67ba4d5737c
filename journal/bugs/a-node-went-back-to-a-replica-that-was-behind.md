# After a cut, a node went back to replicas that were behind

**Found by** the simulator, once other fixes had dealt its messages anew.

**How it showed.** In `a_region_reads_about_a_second_after_a_cut_whatever_it_has_missed`, a first read took 1.67 s, against a limit of 1.25 s. That test had [failed before](a-cut-made-a-node-too-patient.md), and had since passed by 40 ms.

**Cause.** The earlier fix shortened the wait, and left its cause. A replica that was cut off reaches a quorum, says that it is ready, and then stalls on its backlog. The node left a far replica that was answering, and waited for each of its region's two in turn.

**Fix.** A replica that was without a quorum is passed over for a second, if another has gone on meanwhile and is heard. After an outage of all of them, none is.
Of 24 seeds, none is late now, and the slowest read takes 1.06 s.

**Cost.** For a second after a replica's return, nodes beside it may make their quorum checks in another region.

**Test.** The one above, unchanged.
