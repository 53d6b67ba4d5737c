# Plain derives without hyper's server

Follows [one round for all threads](one-round-for-all-threads.md). The targets are 90% of the bare server over HTTP/1.1, and 85% over HTTP/2.

## What was built
| Commit | |
|---|---|
| 3dbd880 | hyper for HTTP/1.1; `h2` itself for HTTP/2, with a future for each stream in the connection's task |
| 2e6d74f | HTTP/1.1 framed by our own code over `httparse` |
| 573fb76 | The derives of one HTTP/2 read wait as one, and rounds stay open up to 512 requests while the thread has work |

An earlier shortcut for derives was removed because it was a second parser, which a connection lost at its first other request.
This one is the client port's only one. It refuses any request whose length is in doubt, and has a fuzz target.

Thousands per CPU-second of all servers, on 10 cores of a machine loaded to between 50 and 80; alternating runs of 2 s.

| | HTTP/1.1, 256 connections | HTTP/2 |
|---|---|---|
| 0.1.0 | 44, 46, 43 | 117, 121, 113 |
| 3dbd880 | 46, 42, 41 | 127, 127, 128 |
| 2e6d74f | 46, 47, 43 | 132, 135, 124 |
| Bare | 82, 68, 72 | 211, 183, 201 |
| Later: 2e6d74f | 42, 49 | 139, 145 |
| 573fb76 | 50, 43 | 171, 138 |
| Bare | 77, 76 | 220, 211 |

I expected our own framing to gain the 13% that the shortcut had. It gains about 5%, which is within the noise. It stays because
it keeps no buffers: 600 slow readers pinned 139 MiB with it, and 179 with hyper.

On a quiet machine, with all three, in three alternating runs:

| | 0.1.0 | New | New, of bare |
|---|---|---|---|
| HTTP/1.1, 256 connections | 41.6, 35.9, 35.7 | 43.4, 36.9, 37.2 | 83%, 81%, 89% |
| HTTP/1.1, 2,048 connections | 45, 33, 34 | 43, 38, 41 | 78%, 92%, 103% |
| HTTP/2 | 101, 78, 88 | 115, 96, 111 | 57%, 69%, 83% |

## The bottleneck
Both targets are missed, but for the median at 2,048 connections. In a profile on the busy machine, the client threads took about
15 µs for an HTTP/1.1 derive, as much as the whole bare server. The other 8 were the confirm round, on the node's protocol thread
and the replicas. A round's cost is fixed, at five or six wake-ups, and 256 connections over three nodes can put at most 85
requests in one. Over HTTP/2 rounds took a fifth, and most of the rest is inside `h2`, which the bare server pays too.

A plain client holds no lease, so nothing but a round can show that the node is not revoked. Spacing rounds while cores are idle
would raise the figure by making requests wait, and was again not built.
