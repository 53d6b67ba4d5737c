# "Not found" had no version

**Found by** a model tester of recoveries; the second half by reading.

**How it showed.** A running client saw that a secret was deleted. Every server went back by less than the 2 s since its last lease, and it read that secret again. And a node of a history that had lost a secret said "not found" under a lease
from before the cold start, though it refused every other answer.

**Cause.** A client remembers the highest version that it was given, and these answers have none. The check of the lease's branch passed over errors. The client also forgot its version at each new era.

**Fix.** Ahead of an answer without a version, a node sends an empty page with its applied version, under id 0. The library notes it as it does any page's. At first every client got it, and a tester's bare client took it for its answer, so now only one does whose hello shows that it is a library. "Not found" gets the check of the branch.
The client keeps its version, and the node excuses it only for an accepted loss. The simulator then showed a client that followed a plain recovery of another history, whose versions were higher. A branch that no recovery heard of now counts as lost. Its refusal no longer says that `recover` will help, which a safe cluster refuses.

**What I rejected.** A new field, which older clients can't read, and a new lease for each miss, which a fleet's misses would turn into load on the registry.

**A gap in the first fix.** Over datagrams, the page could be lost while its answer arrived, if the two fell into different datagrams. They now go in one message, which arrives whole or not at all. `an_answer_never_arrives_without_the_version…` in `core/src/frames/datagram/tests.rs` shows it.

**Cost.** About 15 bytes for each such answer, among them each batch of uses of named keys. Not timed.

**Tests.** `not_found_comes_with_its_version_…` in `front/tests/rules/leases.rs`; `a_client_keeps_its_version_through_a_recovery_…` in `core/tests/branches.rs`.
