# A node that is behind reads through a member

## The problem
On real machines a new node served nothing for 41 to 54 s with 5 million secrets, although a spike is mostly derives, which need no data. After a cut, nodes read again only after 2 to 9 s.
In both cases the node is trusted and in a majority, and lacks only its state. So one rule serves both: such a node has a member answer the read.

## The options
| Option | Verdict |
|---|---|
| Only let joiners derive | A prototype's first derive came after 0.31 s, and its first read after 6.0 s. But a load balancer can't send a node derives alone, and after a rotation the newest seed is in the state |
| Answer from the ranges that have been copied | Not built. Nothing is verified until the digest matches |
| Redirect the client | Not built, but for watches. A client behind a balancer can't follow, and each redirect costs a handshake |
| The lender reads in a job of its protocol thread | Not built. Those jobs share a small pool with the copy's pieces, and no app has a share of it |
| The lender charges and audits | Not built. A client would have three nodes' rates at one node, and its record would be in the trail of a node that it never asked |
| Only the lender makes a quorum check | Saves one check, but a name or a plaintext could go to a revoked lender |
| **Both ends check, the lender's client threads read, and the borrower charges and audits** | Chosen. The lender runs the same code as for its own clients |

Writes needed no lender. A copying node already applied every new block, and so saw the receipts. Only the gate refused.

## `/readyz`
Letting it pass for any node that serves would let a rolling replacement stop every node that has the data. "Ready while the members less one are a majority" was the first idea, and fails with batches: 15 ready joiners
would stop the last 15 members. So each ready joiner counts as one stop. That makes only 29 of 140 joiners ready beside 60 members, so load balancers got a probe of their own, `/servingz`.

## A joiner's first answers
Three members on one idle machine of 32 cores, over loopback, with secrets of 1 KB. Release 0.4.0 and commit 6570b7ec ran in turn, three times. Seconds from the process's start:

| Secrets | First derive, before | After | First read, before | After |
|---|---|---|---|---|
| 100,000 | 0.48, 0.50, 0.46 | 0.28, 0.27, 0.30 | 0.49, 0.50, 0.48 | 0.28, 0.27, 0.31 |
| 2 million | 5.49, 3.49, 3.49 | 0.27, 0.29, 0.28 | 5.51, 3.50, 3.48 | 0.27, 0.30, 0.29 |

A member that restarts with 2 million reads after 0.40 s, not 0.60 to 0.73, since it borrows while its store opens. In the simulator, across three regions, a joiner derives after 0.46 to 0.64 s, and reads after 0.54 to 0.72 s.

In the same runs, ordinary gets fell from 130, 130 and 125 thousand a CPU-second to 121, 119 and 118. That spans every change since 0.4.0, the wait for marks too, so this one's part is not known.
It adds one atomic load and one branch to a read, and makes its future larger. The rate of borrowed reads was not measured.

## After a cut
I expected the rule alone to mend this. The simulator and a cut of real TCP showed three more causes.

| Cause | Change | Before | After |
|---|---|---|---|
| After 8 s without the registry, a node refused even derives until it had replayed its backlog, and so could not borrow | Derives need only that it has once been caught up in this era | 24 s, on 5 Mbit/s between regions | 0.8 to 1.1 s, on 20 Mbit/s |
| Its neighbours lack the same blocks, so it called the data missing, and refused | It borrows in that state too | 0.7 to 1.6 s, on 5 Mbit/s | 0.4 to 0.6 s, on 20 Mbit/s |
| The kernel repeats a lost SYN only after a second | Servers try again every 250 ms | 0.34 to 1.30 s | 0.06 to 0.40 s |

The first two rows are simulated, with nine nodes. The slower link also starved the returning replicas, so it was raised between the runs, and the columns are not like for like.
The last row is six real nodes on loopback, with nftables dropping a region's packets for 5 s and for 13 s under writes: one run before all of this work, and two after it.

Of 36 simulated nodes that returned from a cut, 33 read within 1 s, and the last after 1.12 s. Those three were in regions whose replicas had been cut off too. A quorum check then takes 200 ms, a read needs two,
and plain clients are refused until checks keep up again.

## What it does not do
A watch checks lifetimes against the state before each reply, so borrowing it would take a loan for each heartbeat. A joiner names a member instead.
A node that replays a backlog can't answer a write before it reaches that write's block.
