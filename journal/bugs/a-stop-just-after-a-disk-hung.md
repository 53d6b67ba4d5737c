# A planned stop took the quorum if another replica's disk had just hung

**How it showed.** Of three replicas, one's disk hung, and within a second another got SIGTERM. Nothing was committed until the disk returned, even after the stopped one was back.

**Cause.** A stopping replica stays until the third has become the only voter, if it knows that the second can't store. But a replica reports
its disk as stalled only once a write has taken a second, and the stop was over after one round of pings.

**Fix.** Among three slots, the stopping replica waits for a report that was asked for 1.25 s after its stop began: that second, and the 200 ms
until an idle cluster's next write. It hands over the lead at once, as before, and waits for nobody who is unfit or stopping too.

That alone made a leader's stop take 2.5 s. It tried the hung replica as its successor, again after a second, just before the hang showed, and then waited another second.
It now tries the next as soon as the one that it tried turns out unfit.

**Not taken.** Asking each voter to prove that it stores would be faster. But only the leader sees acks, and reports can't get a new field while the cluster may still roll back to 0.4.0.

**Cost.** Each planned stop of one of three replicas takes 1.25 s, during which it serves.

**What is left.** A disk that hangs once the stop has begun is a second fault during the first, which three replicas never survive.

**Test.** `shrunk::a_stop_in_good_order_just_after_a_disk_hangs_is_survived` in `consensus`, for every pair of slots and three delays.
