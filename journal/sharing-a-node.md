# Sharing a node between apps

Follows [the client port](the-client-port.md). Unless it says otherwise, a figure is from one run on a 32-core machine that
others loaded to between 30 and 90.

## Problem
Each app had a millisecond of *estimated* work in each pass, charged at a dozen places in two protocols. TLS, parsing,
malformed requests and refusals were charged nowhere, and every new kind of request needed an estimate. One app could also
use up the budget of keys (others 44% on time), stop a thread with cold reads (18 to 58%), and pin 306 MiB where 128 were stated.

## A thread's time
| Option | |
|---|---|
| More estimates, also before each read | Argued. It mends the known holes, and not the next one |
| A wrapper that times each task, and parks it when its app is in debt | Argued. A round that wakes 25,000 tasks still puts them all before a modest app's |
| One runtime task for each app, over a set of futures | Argued. Such a set can't be stopped in the middle of a pass |
| **A run queue for each app, by `async-task`, charged by the clock** | A wake only joins its app's line. Turns, bookings and estimates are all gone |

This needs one task for each connection, so HTTP/2 no longer spawns one for each stream. The socket is where an endless
reader or writer is made to pause, which covers every protocol at once. A frozen clock charges each step 0.5 µs, so lines
still take turns.

A round used to be held for up to 2 ms while its thread had a backlog, whoever's that was. Now an app with nothing else waiting
makes it leave. I first counted handshakes as such a backlog, so each new connection's request got a round of its own: on a quiet
machine, 1,350 to 1,430 connections per CPU-second against 0.1.0's 1,640 to 2,080. After the change the busy machine showed
2,000 to 2,120 against 1,960 to 2,090, but it had not shown the loss either.

## Keys
An app may spend eight times what is left above a reserve, and only an app that has had few may use the reserve. Refusing an
app at its share was wrong: alone on an idle cluster it met its share when an anchor came late, and 18,304 derives were refused
in one of three quiet runs. It now waits up to 400 ms for the next anchor.

## Disks
A read first asks the kernel for cached bytes only (`RWF_NOWAIT`), and goes to another thread if that fails. Sending every read
there would cost each a wake-up. Timing reads, and moving away when they are slow, stops the thread at least once each time.
Turns need no queue of our own: an app holds one of its 8 places before it asks for one of the 32.

The call does not go through libc, so a preloaded slow disk does not see it, and a test with one passes without any cold read.
tmpfs does not know the flag, so there every read is cold. With 4 ms added to each, one app got 5,444 reads a second from three
nodes, and all of another's derives were on time.

The sequencer read a repeated write's first answer on the protocol's thread, which any app could make it do. That is a job now.

## Memory
Of the 306 MiB, the part beyond the pool was in buffers that nobody counted, and answers were counted only after they were made.
A batch now takes its memory first, and a socket that takes nothing is charged for the buffers behind it. With 600 slow readers a
node of two threads grew by 179 MiB with hyper's buffers, and by 139 without.

## Rates
A default low enough to protect anyone would hold back honest bursts, so the defaults are backstops. Revoked clients are charged to
an account of their own, or they could use up their former app's rate.

## On separate machines
`testing/workloads/abuse.toml`, 60 nodes, 17 abuses of 8 s, before [pacing](a-flood-of-writes.md): the other apps were 99.998% on time, and their p99
stayed within twice its quiet value under 12. Four of the other five were floods of writes. In the fifth, of reads of missing
names, everyone's reads and writes took 0.7 to 0.9 s for one second; I did not find the cause.

## What it costs
A quiet 32-core machine, three alternating runs, thousands per CPU-second. The new build has all of that day's other changes too.

| | 0.1.0 | New |
|---|---|---|
| Library derives | 1,079, 971, 1,053 | 966, 928, 929 |
| Library reads | 112, 90, 92 | 94, 92, 94 |
| Writes, 5 nodes | 8.7, 8.0, 7.9 | 6.8, 7.0, 6.9 |

The derives' loss was not the scheduler's. A decoded frame is large, and was copied into the connection's future and out again.
Without that, the busy machine gave 1,273, 1,060 and 1,249 against 1,212, 1,181 and 1,197. In a profile of writes, the audit threads
have under 2% of the servers' time, and client threads no more than in 0.1.0; the rest of that loss is on the protocol's threads.

## Six more abuses
Apps have since come to share datagrams, named keys, histories, idempotency keys and the audit trail, so `abuse.toml` has 23 abuses. On nine nodes of one 32-core machine, at a quarter of the rates and with all the writes, none of the others'
requests was late. Their read and write p99 stayed within twice its quiet 96 ms, except for writes beside watches, at 227, in a run whose host was short of CPU. With 19,000 watches in a run of their own it was 102.

Their *derive* p99, 4 ms when quiet, was over twice that under 11 abuses, and at worst 72 ms. There each node's traffic passes through one proxy thread. On 60 machines no p99 rose above 1.43 times its quiet value, and none of 38.8 million requests was late.

But my new abuses had weakened the old in both runs: each of 15,000 streams first built 300 KB of bodies, so the two cores of the abuser's machine sent only 2,300 writes in 8 s. With that mended, and without proxies, I ran seven abuses on a busy machine,
with floods of up to 32,000 writes a second. The others' derive p99 stayed within twice, and their write p99 was 118 to 225 ms against 108, the worst beside expiries.

Reading for more of the kind found one: watches of a *shared* prefix were each woken by the node's own thread. They now have the relay that an app's own watches had.

All 23 then ran without proxies, at a fifth of the rates. None was late, and 22 left every p99 within twice. The other was again `watches`, at 231 ms against 110, and the watches are not the cause: the 48,000 secrets of the abuse before
expire just then. Apart, watches gave 115 ms and those expiries 154 to 168, against about 90. A sweep puts up to 2,000 records in one block, outside the window, and I take that for the cause. With 500 one noisy run
showed nothing clear, and expiries would be four times slower, so it is not in. Sweeps that are small and frequent are the next thing to try.
