# The cost of a derive through the agent

## Problem
The library makes over a million derives for each CPU-second, and the agent under a tenth of that. The target was twice
release 0.1.0's rate.

## Method
`crates/agent/examples/rate.rs`: 64 connections to the Unix socket, one request in flight on each, 10,000 paths, every
answer checked, 4 s a run, with the builds in turn. A three-node development cluster ran on the same shared 32-core virtual
machine, whose load was about 30. The floor is an epoll loop in C that reads a request and writes a fixed answer.

| Design | Thousands for each of the agent's CPU-seconds | With the servers' CPU too |
|---|---|---|
| 0.1.0, on hyper | 110, 91, 94 | 82, 69, 72 |
| The node's own HTTP/1.1 connection (kept) | 125, 136, 130 | 88, 98, 94 |
| The same, with a nap of 150 µs before each wait when busy | 96, 75, 90 | 67, 55, 65 |
| The floor | 305, 275, 316 | |

So we gained 1.3 times, and missed the target.

## Where the time goes
Hyper, its header map and its timer were under a third of the cost, and we had guessed over half. What is left:

| Share | |
|---|---|
| 23% | Sending the answer |
| 21% | Reading the request |
| 12% | Waking the caller needlessly: freeing its request's buffer tells epoll that it may write again |
| 15% | Sending to the node, which on one machine includes the node's side of TCP |
| 25% | Everything outside the kernel: HTTP, JSON, the library and TLS |

With no work at all outside the kernel, the rate would be 1.8 times 0.1.0's. The floor does better only because its caller is the
slower side, and so never sleeps and is never woken.

## Naps
If a busy agent paused before each wait, it would find more requests, and send the node fewer and larger writes. It is in
the commit "Try naps in a busy agent". Naps of 50 µs gained nothing, and longer ones lost: callers with one request
in flight all fall asleep during a nap, and each then costs a wake from a deeper sleep.

## What would help
Fewer system calls for each key. `POST /v1/derive/batch` has that today. `io_uring` would share one call among
connections, but needs unsafe code or another runtime, and is often barred in containers.
