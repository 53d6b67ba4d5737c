# A client stayed on datagrams that could not carry its secrets

**Found by** a model tester of crashes and hangs, with a path whose MTU fell, and with 10% loss.

**How it showed.** Every read and write of a 2 KiB secret failed after 4.8 s, for as long as the client ran. Short ones were served.

**Cause.** A client went back to TLS only if it heard nothing at all, and its small pings were answered. A message is repeated only whole.

**Fix.** A request that is overdue at a node that has been heard since, and is not busy, is sent again on a stream. For a write that takes a frame of
over 480 bytes. A read's answer has no known size, so it moves once some node has served a read or a lease since it began. Otherwise each of the
registry's elections would have a whole fleet dial. The stream stays for 30 s, and until a new path has been proven.

**Cost.** The first such request takes up to about 3 s. On a lossy path, a handshake now and then.

**Test.** `long_reads_and_writes_leave_a_path_that_carries_only_short_datagrams`, in the simulator's fleet.
