# After a pause, plain clients stayed late for as long as their load lasted

**Found by** a model tester of overload.

**How it showed.** Three nodes on one core served 9,000 plain clients on time. After a pause of 3 s about 20% were on time, for good. The nodes took in and closed 10,000 connections a second, and finished 150 handshakes.

**Cause.** The [door](../a-crowd-that-redials.md) serves the newest first, but the kernel's queue before it serves the oldest, and holds 4,096. A caller waited there for longer than its 0.9 s, so all that the node took in had gone.
Each step of a handshake also waited behind up to 256 arrivals. And the "patient" callers, who got every fourth turn after 600 ms, were about to give up.

**Fix.** While the kernel's queue has not been empty for 100 ms, it is cut to what the node took in meanwhile, and it doubles again whenever it empties. The kernel ignores the other callers, which costs the node nothing. A thread holds 32 arrivals, and a caller is patient from 1.2 s.
Such a queue had been [tried and dropped](../too-many-clients.md#handshakes), on a load that could not show this.

One run each, of a development build on a busy machine:

| | On time after the pause |
|---|---|
| As it was | 20% after 35 s |
| A queue of 300 ms | 62% after 35 s, and rising. Most handshakes ended after their caller had gone |
| A queue of 100 ms, and 32 arrivals | 94.7% from 60 to 90 s |
| Also patient from 1.2 s | 96% after 25 s, and then all. In a second run, 99.9% from 60 to 90 s |

The clients had first connected over 24 s.

**Cost.** In a storm that lasts over 100 ms, a caller that the kernel ignores waits a second or more for its TCP to ask again, and addresses take turns only among those that get in. No new format.

**Test.** `front/src/listener.rs`.
