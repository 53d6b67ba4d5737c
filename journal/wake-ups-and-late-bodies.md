# HTTP/2's late bodies, the agent's wake-ups, and long reads

Follows [plain derives without hyper](plain-derives-without-hyper.md) and [the cost of the agent](the-cost-of-the-agent.md).
`kedge-lab compare`, three alternating runs of 2 s on a quiet 32-core virtual machine, in thousands per CPU-second of all servers.

| | 0.2.0 | New | The bare server, in all six runs |
|---|---|---|---|
| HTTP/1.1 | 40, 42, 44 | 43, 42, 42 | 45 to 55, median 50 |
| HTTP/2 | 105, 108, 124 | 126, 129, 130 | 141 to 192, median 172 |
| The agent, as it was | 48, 41, 55 | 48, 51, 48 | |
| Watching its sockets only for input | | 46, 53, 52 | |
| That, and peeking at requests (kept) | | 53, 62, 68 | |

All three targets are missed: HTTP/1.1 is at 83% of bare, HTTP/2 at 75%, and the agent at 1.3 times 0.2.0. The agent's two designs were a
switch in one scratch build.

## HTTP/2
Derives that arrive whole share one future. A profile showed that under hyper's client many did not: it sends a body in a later write than
its head. Such a derive now waits in a plain list, with no waker, and gets a future only if its body takes long. What is left of the
client threads is 57% `h2`, `http` and `bytes`, which the bare server pays too, and 10% Kedge's own code. The rounds come on top.
Only our own HTTP/2 would avoid that. I did not build it: flow control, HPACK and floods of resets in front of secrets are worth a library.

## HTTP/1.1
Nothing changed but the key's formatting. The profile is flat, and the gap is the round, which 85 connections to a node can't share more widely.
Sealing the answer while the request is still in the cache would save a second cold visit, but a record that TLS has sealed can't be
taken back when the confirm fails.

## The agent
Reading from a Unix socket frees the sender's buffer, which wakes a sender that watches for room to write. Tokio's and Go's sockets always
watch. So each request woke its caller twice, and the agent paid for both. Now the agent peeks, answers, and only then takes the request off
the socket. That is one more system call, and still a gain; a caller that blocks in `read` gets none, and pays for it. The same
waste in the other direction was too small to measure. Not tried: holding requests so that a node gets fewer and larger writes, though the node
took about 4 µs a key here, against 1 µs in large batches.

## The worst gap between interfaces
`python/interfaces.py` now times reads of many secrets. On a busy machine the command listed 50,000 names in 33 ms and read them in 440,
in 50 round trips, which across regions would be 3.3 s. The library now takes every thousandth name of a listing as a guess at where a page starts, and asks
for eight pages at once. A page that leaves a gap is dropped, and after a refusal it goes one by one. Longer pages would serve HTTP and Python too,
but a page is of one moment and within 1 MiB. So those still take a round trip for each.
