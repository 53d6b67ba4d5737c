# Fault tests on real processes

**Problem.** A test that expects silence passes just as well when its fault never struck, or when it asked in the wrong
way. And the servers have no test hooks, so a test can't stop one at a chosen line.

**Chosen.** Each test carries its own proof, and steers only with what a host has.
- A frozen node must still say on `/readyz` that it serves when the test ends, and must have answered under the old
  lease. So it was the lease and the confirms that stopped it, not its own time-outs.
- Each impostor test ends with the same process under a true attestation, which must get the secret. The lying holder
  ends with the true reply, which the joiner must keep.
- Genesis is stepped by starting with every disk full and every link between nodes cut, and then freeing them one at a
  time. The only help from the product is a log line when a node comes to hold the claimed secret.
- For P2, all traffic to the followers is delayed by 150 ms. Otherwise they might store the block while the processes
  are being stopped, and hide an early acknowledgement.

**Can they fail?** Five checks were removed in one build, and each test below failed for its own reason.

| Removed | What the test saw |
|---|---|
| The wait for a majority after a carried block's anchor | The write on 1 disk of 6 |
| The lease's 8 s, made 16 | A key from the revoked node after 11.97 s |
| The authority's signature on a verdict | The unattested process got the master secret |
| The nonce in the sealed exchange | The joiner kept the first replayed reply |
| The single key exchange, with X25519 added | The joiner no longer refused the weak holder's handshake |

**Found.**
- A replica's `/readyz` succeeded before it had its vote, in 3 runs of 3. It now waits until the swap of voters has ended.
- `kedge status` does not show a second boot of the replica that answers it, since two boots of one slot never dial each
  other. The other replicas' status pages show it. Not changed: the clone gets no vote.
- The doubling of a term's limits, meant for overload, also serves hostile hosts. When each new sequencer's host dropped
  all forwards, the terms lasted 2.9, 5.7, 11.3 and then 22.5 s. Not changed, and listed as a limit.

**Wrong guesses.**
- I expected a sequencer that hears no peer to lose its term for slow anchors. The members' stall reports came first in
  every term.
- One run in about 20 reported data sent to a revoked sequencer at 13.7 s, about when the test killed it and thawed its
  relay. 19 more runs did not repeat it. I guessed at a ping, and made the test kill the relay too. That hid a real
  fault: see [a write sent again](a-write-sent-again.md).
- The rolling upgrade first demanded that the load miss nothing at all. At a load average of 240 on 32 cores it missed
  218 to 4,854 requests in three runs. In the two that I looked into, every missed derive fell in or beside a second in
  which the load itself sent over 200 ms late. So the test was made to judge only the seconds in which the load kept
  time, which on a swamped machine could be none. It has been replaced, as follows.

**The rolling upgrade counts errors.** Giving the load a long deadline would not do: its clients retry, and would then
hide a crash. So each node has plain clients that ask once and wait long, behind a stand-in for a load balancer, and
there are library clients too. No request may fail in the whole run, unless it never left. In each pass the registry
must log a sequencer's resignation and a leader's hand-over. The test no longer bounds waits by 2 s: only the nodes' own
limits of 4 and 5 s do, and a machine that stalls for that long still fails it.

| Removed from the planned stop | What the test saw |
|---|---|
| The node's drain | 20 requests refused with "shutting down" |
| The sequencer's hand-over | No resignation |
| The registry leader's hand-over | No hand-over |
