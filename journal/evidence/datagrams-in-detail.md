# Pacing a crowd: every threshold

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/datagrams.md) is the one that is kept up to date.

A [library client](../../docs/use/clients.md) that makes few requests holds no connection. It makes one TLS handshake with each of its nodes in UDP datagrams, and goes on in encrypted ones.
The keys for these are its *session*. A node keeps about 1 KB for it, and no file descriptor. There is nothing to configure in Kedge.

**Open a key node's client port for UDP as well as TCP.** Where UDP is blocked, clients stay on TLS and
all works as before, at several times the [cost](performance.md). `kedge_sessions` and `kedge_connections` show which they use.
Set `net.core.rmem_max` and `wmem_max` to 4194304 on nodes, so that a burst or a short stall loses no datagrams.
A client uses one UDP port of its machine for each node. It stays on TLS if none is free, or if a NAT keeps changing its address.

## Which way a request goes

| The client | Uses |
|---|---|
| Has no word in UDP 10 ms after its first [opening](#the-protocol), or 1.6 s after a later one, or meets a node of 0.6.0 | TLS over TCP, until a datagram of full size has gone each way |
| Makes under about 50 requests a second | Datagrams, for every request and reply of up to 18,720 bytes |
| Watches, or sends or reads more than that at once | TLS to that node, until 30 s after the last such request |
| Has over 256 derives or 32 reads in flight at a node | The same, since datagrams have no congestion control |
| Makes over about 100 requests a second | TLS to all its nodes |
| Has a read, or a write of over 480 bytes, lost at a node that answers other things | TLS to that node, for 30 s and until a datagram of full size has passed again |
| Hears nothing from any of its nodes for 1 s | TLS to the best of them, unless an answer comes first. A crowd [spreads these dials](#a-clients-credit) over up to 16 s more. A client that has recently opened many connections may wait 6 s more, and one that a full node has turned away, 12 s. It tries datagrams again later. |

The client sends no pings. It renews its [lease](../../docs/use/clients.md#what-the-library-does) at each node that has been quiet, which shows that it is alive. A lost datagram is
[hedged](../../docs/use/clients.md#what-the-library-does) like any late request. With no node left to ask, it is sent again on [credit](#a-clients-credit): a derive after 170 ms, a read after 400 ms, and
a write after 1 s, under the same id. A killed node is noticed by a hedge, if its machine sends no ICMP error.

A node with 256 sessions or more works in batches, which leave at *beats*: the same moments on all nodes whose clocks agree. A request waits half a period on average.
One thread reads, and others join in while it is behind. A thread is *busy* from 1,500 datagrams a second, not counting renewals and pings.

| Period | Not busy | Busy |
|---|---|---|
| Reading datagrams | At once, or 1 ms above 1,500 a second of any kind | 2.3 ms, or 1 ms above 32,000 a second |
| Reads | At once, or 4 ms from 3,000 sessions | 16 ms, or 4.6 ms where a quorum spans regions |
| Writes | At once, or 16 ms from 3,000 sessions | 21 ms. Far nodes' beats come early, so that all writes reach the sequencer together |
| Lease renewals | 64 ms | 64 ms |

Requests on a TLS connection wait for no beat. A new client's handshake or login waits for one of 16 ms if another has just come, so that they share the registry's rounds, and a spare's handshake for one of 64 ms.
An idle client renews just before a beat.

## Past a node's capacity

A packet has cost a node's machine most of its price before the node can drop it. So a node that is behind has its clients send less.

**Pauses.** With its answer to a datagram that has waited 20 ms, a node asks for a *pause*. The client uses its other nodes meanwhile. If all have asked, it gathers
its requests, and sends them in one datagram when a pause ends. That *turn* comes a little sooner if it would bring two new requests on time, and later if it would bring none.
After a pause of a second or more, it sends that node nothing further until the turn is answered, or as long again has passed.
Pauses lengthen while the queue stands, up to 20 s, but a client takes a turn at some node before its lease ends. The requests that are not on time are answered late, as far as their time-out allows. Apps that ask for less than an equal part get no pauses,
the smallest first, up to half of what the node reads.

**Calling back.** A node with room *calls back* the sessions that are keeping a pause, a few at first and then more, until a queue forms. After a stall it calls all of them.
It does the same, spread over a second, after a time in which it gave no keys, or after 3 s without the registry. So clients can wait quietly without being late to return.

**Dropping.** After a stall, a node drops the datagrams of derives that have waited 100 ms, counts them as `unavailable`, and calls their clients back. Renewals and pings are dropped after 500 ms.
Past its capacity it does the same to clients of release 0.4.0. Others get their answer, since their pause needs a packet anyway.

**Ignoring.** Release 0.4.0's clients keep no pauses, and a sudden crowd takes some seconds to be told. If datagrams keep waiting over 80 ms to be read, the node orders its sessions
at random, and has its kernel drop all datagrams of the last ones, until the wait is 40 ms. It spares up to 960 sessions of the smallest apps. If one app makes most of the load, the queue
is that app's own, and only its sessions are ignored. An ignored client keeps its sessions for 75 s.

`kedge_sessions_ignored_percent` shows the sessions that are ignored, or keep a long pause: add nodes or cores. Clients dial a node that has just joined even while they keep pauses. A full node takes in [few new clients](mechanisms-from-the-guides.md#quotas-the-servers-own-links).
As a queue grows from 25 to 100 ms, more and more clients also move to another node. Clients on TLS get no pauses, since a stream batches by itself.

## A full network

A machine's network can fill while its cores have room, and nothing tells the node. So a node with 256 sessions or more *sounds* it: after every 32nd datagram, or 128th while it is behind, and 250 times a second at most,
it sends that client its [token](#the-protocol) again, which every client returns at once. It compares the round trip with that session's shortest.

| The recent soundings | The node |
|---|---|
| Three of the last four took longer, and were of two apps | States that as its queue, so that clients [send less](#in-a-crowd). A delay that has lasted 20 s without a break no longer counts |
| 70% are 40 ms late, or 25% are not back after 200 ms | Takes its network for *jammed*, and sounds twice as often |
| In a jam, over 40% are that late, or over 5% are not back | Has its kernel ignore most dials, and tells 15 of 16 taps that it is full. After 2.5 s, or once the queue is 0.5 s long, [pauses](#past-a-nodes-capacity) lengthen |
| They stay so for 2 s, although datagrams have fallen to a third | Concludes that the way has got longer or lossy, and ends the pauses. It tries again after four times as long as the jam has lasted. If most are not back, it first waits a minute |

The app with the worst soundings is left out, unless it has over three quarters of them. A node whose clients all use TLS or plain HTTP makes no soundings.

## In a crowd

A client is *in a crowd* if one of its nodes has 250 sessions or connections for each thread. Whatever holds up one of its requests then probably holds up everyone's, and their copies would fill the network.

| When | A client in a crowd |
|---|---|
| Always | Keeps a session in each of the two nearest other regions. Before it hedges, gives a derive 50 ms beyond the node's distance, a read 0.25 s, and a renewal a quarter of what is left of the lease, or an eighth at a quiet spare. Renews up to 0.5 s early, if that shares a datagram |
| A derive is overdue | Sends it to each other region by the last moment at which that could answer on time. Further copies wait 0.6 s or more |
| Any of its nodes states a queue of 10 ms | Dials no spare |
| Its best node states a queue, or the last to answer did. A refuge's does not count for home | Holds a request for about five times that long, so that later ones share its datagram. It holds none for more than 130 ms less the node's distance |
| That node's queue is 150 ms, or no node has answered a derive in time | Holds it for up to 1 s, or until a node calls back or shows room. If all its nodes are so, it sends no copy for 3 s |
| Its region is lost | Uses the nearest other region. As a queue grows there, more and more clients use the next. They come back over several seconds |

After a stall of the registry, a node with 256 sessions has many reads and renewals ready at once. It sends those that have waited 250 ms oldest first, a third faster than they came.

## A client's credit

A request's first attempt at a node that answers is free. Whatever else a client sends spends *credit*, which only servers restore. Without credit, it may only *probe*: send one thing, ever more rarely,
to learn whether the trouble is over.

| For | At most | An answer earns | A lease earns | Also restored by | Between probes |
|---|---|---|---|---|---|
| Hedges, retries, and anything for a node that is silent or refuses | 8 | 0.1 | 1 | A call back; an attempt that finds a node that serves | A third of the shortage so far, from one spacing to four, and within 0.25 to 4 s |
| Dials | 8 | 0.02 | 0.5 | A change of the nodes; a dial that finds no process | Half, from 2 to 4 s |
| Queries to one replica's [beacon](registry-in-detail.md#the-beacon) | 3 | | 0.5 | | Half, from 5 to 30 s, or what the replica asks |

A busy client can save more, for about 10 s. Answers that come with a pause earn nothing. Each time between probes varies by half, at random.
A client whose nodes all stay silent asks one replica, three times at most, whether the registry has dropped them.

A swamped or stalled node can ask for nothing, so with each lease it states a *spacing*: 0.2 ms for each session or connection that one of its threads has. A client goes by its most crowded node's.

| In a silence of all its nodes, a client | With 250 clients a thread | With 5,000 |
|---|---|---|
| Probes every | 0.25 s | 1 to 4 s |
| Puts off its first tap by a random part of a spacing, and its first dial over TCP by that of ten, up to 16 s | Up to 0.5 s | Up to 10 s |

From 250 on, such a dial begins with a tap, and ends after 0.8 s. No node knows of a cut in a client's own network, so after one the client is back at its next probe.

Once a dial has had no answer at all, a client of such a crowd, or one that has never had a lease, taps first, and repeats none of its dials. It also leaves an eighth of the time since then between them, up to 30 s.
That ends when a dial is answered, a node with room answers a request, or a session ends. It holds only while the client has a session or has heard from a replica, since otherwise its own network may be cut.

After a spare's dial is turned away, or goes unanswered in a crowd, the next waits about 4 s. That doubles up to 32 s, until one gets in.
Dials at home and abroad are counted apart, and those to a node that has just joined never wait. In a crowd, a client that is served abroad dials home as it would a spare.

## The protocol

An *opening* is TLS 1.3's own handshake, cut into datagrams: the client's *hello*, the node's *welcome*, and a *finish* with the client's certificate and first requests. So the first answer takes two round trips and six packets.
A short *tap* only asks whether a node is there. If a node refuses the certificate, the client dials to hear why. Both ends export the session from the handshake, as [Network Time Security](https://www.rfc-editor.org/rfc/rfc8915) does: an id and two keys, under
the label `EXPORTER-kedge-datagrams-1`. Its datagrams hold the same frames as a stream, and a node authorizes, charges and audits them with the same code.

A datagram has the session's id, a number that is its nonce, and up to 1,170 bytes under AES-256-GCM. A message takes up to 16, and a session ends after 2²⁸.

| Threat | Defence |
|---|---|
| A revoked node, which knows the master secret | A session's keys are known only to the process that signed its handshake. The client uses it only while a lease lists that process's key. |
| Recording, for a quantum computer later | The keys come from the handshake's X25519 and ML-KEM-768 |
| Reading a node's memory later | It exposes only sessions that still last, as it would open connections. A session ends at the client's goodbye, or within 85 s of its last datagram. Keys never reach a disk. |
| Replay | Each number opens once, and only the newest 128. A replay is not answered, charged or audited. A restarted node has no sessions. |
| Reflection | An IP address gets no more bytes than came from it, until the client has returned a token that was sent there |
| A flood of forged hellos | They cause 57 handshakes a second. Others then need one more trip, for a token. If the node falls behind, its kernel drops openings before any session's datagrams |
| A flood of sessions | Each thread has 131,072, [shared between apps](../../docs/operate/quotas.md) as connections are |

Whoever sees the traffic can follow a session by its id when its address changes, and can end it, as they can a TCP connection.
