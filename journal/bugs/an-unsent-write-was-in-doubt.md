# A write that was never sent counted as in doubt

**Seen** by a model behind a balancer for UDP and TCP. A reader's forbidden put of 60 KB exited with 6, "outcome unknown", in 7 of 8 runs.

**Cause.** A long write waits in its link's outbox for a stream. The balancer gave that stream to another node, so the link was closed, and every write of a closed link was in doubt.

**Fix.** A link knows which writes have only waited for a stream, and forgets that as soon as it has one. The outbox alone would not do, since a write can also be moved there after a datagram has carried it.

**Test.** `a_long_write_is_in_doubt_only_once_it_has_had_a_stream`.
