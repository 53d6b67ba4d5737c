# Resumed TLS, which lost

## Problem
An idle library client held three files and 43 KB at its nodes. The rival of [datagrams](../docs/internals/datagrams.md) was to keep TLS, close the spares, and make
a fail-over cheap with a ticket. It is in 4b1bd17, and 16d9b53 takes it out.

## Design
Tickets were sealed under random keys that never left the node's process. So no other node, revoked or not, could make or open one, and a restart ended them all.
A resumed connection gave the client the node's certificate from the first handshake, so the roster decided as before. The node checked the client's chain again
under the present policy, since a ticket proves only the key. A spare was closed 2.5 s after its last use, and dialled again by the first late request.

## Figures
`kedge-lab bench --only fleet --clients 3000`, in one region. Two pairs of runs, each pair side by side on a busy machine.

| | Streams | Resumed, spares closed |
|---|---|---|
| Servers' CPU for a request, µs | 148, 137 | 150, 132 |
| For an idle client, µs a second | 174, 166 | 164, 167 |
| Files for an idle client | 2 | 1 |
| KB for an idle client | 29, 28 | 24, 16 |

It saves files and no CPU. A client that asks three times a second can't close the connection that it uses, and waking that one is the cost.
Each fail-over also gains two round trips, which abroad is most of a derive's 250 ms.

## For what stays on TLS
Writes go in datagrams, and watches keep their connections, so what is left is plain clients that connect often. rustls resumes only with a fresh key exchange,
and the chain must still be checked, so a ticket saves one signature and one verification.

With Python's client, one connection at a time, a node's client thread took 1,262, 1,143 and 1,183 µs for a resumed connection and its derive, against 1,568, 1,300 and
1,299 for a full one. A build without tickets took 1,185 to 1,445 beside it. About a tenth, for the few clients that resume, did not pay for a second way past the verifier.

## New connections in 0.2.0
`compare` had them 18% dearer than in 0.1.0, with ranges that touched. I ran `bench --only connect` against both releases side by side, from one lab, and profiled the servers. With 64 clients
both gave 1,003 for each CPU-second. With 256, I counted all samples for each 100 in P-256, which both do equally: 578 and 499 in 0.1.0, and 487 and 471 in 0.2.0. So I found nothing
to trace. The machine was busy, and a cost that shows only on a quiet one, such as waking idle threads, would have been hidden.
