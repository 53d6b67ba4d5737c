# A planned stop took the quorum if another replica's disk had just hung

**How it showed.** Of three replicas, one's disk hung, and within a second another got SIGTERM. Nothing was committed until the disk returned, even after the stopped one was back.

**Cause.** A stopping replica stays until the third has become the only voter, if it knows that the second can't store. But a replica reports
its disk as stalled only once a write has taken a second, and the stop was over after one round of pings.

**Fix.** Among three slots, the stopping replica waits for a report that was asked for 1.25 s after its stop began: that second, and the 200 ms
until an idle cluster's next write. It hands over the lead at once, as before, and waits for nobody who is unfit or stopping too.

With that alone, a leader's stop took 2.5 s if it had chosen the hung replica as its successor. Dropping the second's pause before it tries another
changed nothing: a trace showed that the new choice came while the first hand-over still ran, was ignored, and began the pause anew. A new choice now replaces a running hand-over.

**Not taken.** Asking each voter to prove that it stores would be faster. But only the leader sees acks, and reports can't get a new field while the cluster may still roll back to 0.4.0.

**Cost.** Each planned stop of one of three replicas takes 1.25 s, during which it serves.

**What is left.** A disk that hangs once the stop has begun is a second fault during the first, which three replicas never survive.

**Test.** `shrunk::a_stop_in_good_order_just_after_a_disk_hangs_is_survived` in `consensus`, and the next one there for every pair of slots and three delays.
