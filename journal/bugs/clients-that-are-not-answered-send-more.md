# Library clients that were not answered sent more

**Found by** the project's own runs on 60 machines, where 1.3 times the nodes' capacity left 12% of requests on time. See [too many clients](../too-many-clients.md).

**How it showed.** A client whose lease had lapsed sent twice the datagrams of one that was served. Where the network's own work comes before any sieve, that took the time in which the nodes could have served the others.

**Why no test saw it.** The simulated nodes dropped a datagram for nothing. They can now pay for each one before the sieve, half of all their work as on the real machines, and queue only as many callers as a kernel would.

**Cause.** Counting what the clients sent showed three things.
- A client without a lease asked for one every 250 ms, whether or not it had a request waiting.
- It repeated a ping every second to each of its four nodes. That was as much again, and nobody had counted it.
- A derive that was lost at a node with no queue was repeated outside the budget. But a full network looks just so.

**Fix.** A client without a lease asks for one when a new request comes, in that request's place, and otherwise once a second. While all its nodes are silent or one is busy, a ping is repeated after half of the silence so far, up to 10 s.
The repeat of a lost derive is paid from the budget, and given back if it is answered. The sieve also widens a little sooner once its queue is gone.

| In the simulator, over the last 8 s of 24 | Before | After |
|---|---|---|
| At 1.4 times the capacity: on time | 30% | 48% |
| Datagrams then, against a calm time | 1.70 | 1.11 |
| The same at 5.6 times the capacity | 1.76 | 0.95 |
| On time from 1 s after 20 s at five times the capacity, with a free network | 99.93% | 100% |

A fleet that takes half of the nodes' time is on time again 2 to 3 s after any of these, also after a minute's overload. The old library met the bound of 10 s there too.
With a fleet that takes three quarters, and a cheaper network, 99% took up to 8 s. So the excess cost goodput during an overload, and did not keep one going.

**What failed.**
- Backing the lease off to one try in 3 s left more goodput at three times the capacity, 11% for 7%. But clients then took 3 s to notice that there was room, where the manual promises one.
- Rarer pings first cost hundreds of handshakes after each overload. A path forgets a request after 4.5 s, so the ping was never repeated, and the link was closed as silent.
- A sieve that widens nearly three times as eagerly swings at small overloads.

**A second attempt,** at the goodput far past capacity. A client that had heard nobody for 8 s waited a part of that silence between tries for a lease, whatever its callers asked. On time in the last 8 s of a 48 s overload, and in the first seconds after it:

| The wait | At 2.8 times the capacity | Then | At 5.6 times | Then |
|---|---|---|---|---|
| As it is | 10% | 73, 100% | 0% | 34, 99, 100% |
| An eighth, up to 2 s | 21% | 57, 93, 100% | 6% | 43, 89, 100% |
| A quarter, up to 4 s | 22% | 54, 91, 99, 99, 100% | 7% | 43, 89, 98, 99, 100% |
| A half, up to 8 s | 23% | | 8% | |

It was not kept. Four requests in five stay late, and a client can't tell a full network from a stalled or cut one, so every return from a long outage pays. With a quarter, a small fleet was 69% on time in the 3 s after a stall of 10 s, where 99% is required, and one more test of recovery failed.

**What is left.** Far past capacity, receiving what the callers ask takes the whole machine, and nearly nothing is on time until the load falls.
After 75 s unheard, sessions are forgotten, and the return is a cold start.

**Cost.** A client that makes one request and waits notices the end of a long stall within 1 s, not 250 ms. No new format. It was not measured on real machines.

**Test.** `testing/sim/src/fleet/overload.rs`, with `known_issue_at_three_times_the_capacity…` for what is left.
