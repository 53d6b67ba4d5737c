# Reads, writes and joins: every rule

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/architecture.md) is the one that is kept up to date.

This page describes the protocol, and where its code is. Read [how Kedge works](../../docs/concepts.md) first.

```
 authority ── attests ──▶ key nodes (3 to 200) ◀── derive, get, put (mutual TLS) ── clients
                            │  ▲        └─ blocks go down a relay tree, acks come up
        join, quorum check, │  │ view, head
        anchor              ▼  │
                        registry (3 or 5 replicas)
```

Every key node holds the master secret and all the data. The registry can read neither. It records who may join, the
secret's hash, and the hash of the newest block of the data log. So a key node's disk is only a cache that is checked
against the registry, and key nodes need no elections. A cluster restarts by itself after a total power loss, once [its members are back](rollbacks-in-detail.md#the-roll-call), and
notices if every key node's disk has been [rolled back](rollbacks-in-detail.md#which-rollbacks-are-noticed). The price is that a registry outage stops reads and writes at once, and derives
within 8 s, and that a flood of writes takes one more round trip than Raft would.

## Words
The [glossary](../../docs/concepts.md#glossary) has the terms that users meet. The protocol needs these:

| Word | Meaning |
|---|---|
| Platform | One machine's key, with a credential that names its region. It has one *slot* in the view. A *registry slot* is a replica's place in its group. |
| Incarnation | One boot of a platform, with keys of its own. A new boot replaces the old, so a clone counts once. |
| View | The policy, the slots and the master secret's hash. Its *epoch* rises with each change, and only the changes are sent. It is authenticated by a Merkle root, its *seal*, so a change rehashes only its own part. |
| Block | A batch of decided writes, chained by hash, with a digest of the state after it. |
| Head | The newest *anchored* block, which is the one whose hash the registry holds. |
| Sequencer | The member that makes blocks for one *term*. The registry names it. |
| Quorum check | A node's request to the registry for the current epoch and head. A quorum of replicas must answer, as for Raft's read index. The code calls it a *confirm*. |
| Lease | The registry's signature over a client's nonce and the nodes that may serve. It lasts 8 s. For a plain HTTP client that sends its time, a node reuses a quorum check for that long instead. |
| Mark | A record on a key node's disk that a block has been anchored. |
| [Cluster time](../../docs/internals/time.md) | What certificates and lifetimes end by. The registry keeps it. |
| Seat | A slot's small number in the view, by which sets of nodes travel as bitmaps. |
| Credit | A node's part of the sequencer's *window*, the bytes of writes that may be on their way. |
| Relay tree | The tree of key nodes down which blocks travel, and up which acknowledgements (*acks*) return. |
| Hub | The node at which blocks enter a region other than the sequencer's. |
| Stripe | One of six extra relay trees, for a heavy load. |
| Foster, ward | A peer that relays for a node which the tree [can't reach](cuts-in-detail.md); that node. |
| Session | Keys that a client and one incarnation export from a TLS handshake, for [datagrams](datagrams-in-detail.md). |
| Root | The secret behind the registry's keys. Later ones [replace its CAs](../../docs/operate/custody.md). |
| Generation | One of the master secret's [rotations](../../docs/operate/rotation.md). |
| Era | Rises with each [`recover`](../../docs/operate/recovery.md). |
| Branch | The registry's history from one [cold start](rollbacks-in-detail.md#branches) to the next. No two have an epoch or a term in common. |
| Founding | A recovery that [accepted a loss](rollbacks-in-detail.md#foundings). A node whose history it gave up unseen is a *stranger*. |

## A derive and a read
A plain HTTP request waits for a quorum check that started after the request arrived. No server's clock can stand in for that, so a revoked node can't answer even if its host stops time.
A read then waits until the node has applied the head that the check returned, and is answered from the node's own disk. A node that is new or behind [has a member answer it](mechanisms-from-the-guides.md#joining-a-borrowed-read) instead.

A node's waiting requests share one check, for which busy threads wait up to 2 ms. Checks overlap, and the nearest replica batches them again. One that is late, or whose
link breaks, is repeated at another replica.

If the registry's disks lose their last writes in a power cut, they could forget an anchor that a client has already seen the effect of. A key node must then be able to object. So each node syncs a mark for each anchored block with writes,
and no answer shows a block before then. A read of one name waits only if that name has just changed. A list or a watch names the newest version, so it waits for any unmarked block.
In a quick run of writes, a mark that no request waits for shares the next block's sync, so a watch there may hear up to 10 ms later.
If the node's own sync takes over 100 ms, it is enough that a majority has stored a later block, since they synced their marks with it.

The [client library](../../docs/use/clients.md) holds a lease, so its derives need no quorum check. Its reads do.

- A node gives one client at most 4,096 keys without a new check, which it starts after each 1,000. Any check renews every client's allowance, but only for the keys that were taken before it began.
- Encrypting with a [named key](../../docs/use/keys.md), or verifying, is leased too, once the node has applied the head that the lease names. Other uses wait as a read does.
- If the admins have [leased a key's decrypts](../../docs/use/keys.md#leased-decrypts), those go the same way, with an allowance of 16 and a check after each.
- A new client whose nodes can't get it a lease asks the replicas' [beacon](registry-in-detail.md#the-beacon).
- A plain derive [that carries the client's time](../../docs/reference/api.md#keys) waits only if its connection has had no check for 8 s of that time.

A node tells a partition from an election by pinging all replicas every 40 ms, while it has plain clients or is probed, unless its checks are answered that quickly. If a check is overdue and most replicas have stopped answering pings, it is cut
off, and at once refuses the requests that need a check. In an election [derives go on](registry-in-detail.md#quorum-checks), and the rest wait.

To keep serving, a node needs both quorum checks and [proof that it is one of a majority](cuts-in-detail.md). It stops after 8 s of its own time without either, or after
2,097,152 keys without both, whichever comes first. Derived keys need no data, so a node that had caught up goes on deriving while
its disk fails or is repaired.

## A write
1. The node that took the request hashes it, and forwards it to the sequencer once it has credit.
2. The sequencer decides conditions and quotas, taking apps in turn, and puts the effects and a *receipt* for each
   write in a block. Other threads encode and hash large blocks, and many are in flight. A version is the effect's position in the log.
3. The block goes down the relay tree. It enters each region once, and a node sends it four times at most, besides to late leaves and wards. A node
   whose acks are late becomes a leaf until it catches up.
4. Each node syncs the block to disk and acknowledges it. An ack also covers every earlier block.
5. The registry anchors the block if a majority of all slots that are not [on trial](#a-join), and a majority of members, have stored it. With members
   in three or more regions, those must span two.
6. Nodes apply anchored blocks. The node that took the request finds the receipt, and answers the client once it has marked the block, and any [witnesses](mechanisms-from-the-guides.md#witnesses-how-it-works) have confirmed it.

Across regions, steps 3 to 5 overlap, and a write takes one round trip from any region:

- The sequencer also sends each block to the registry, sealed under a key that only key nodes have. The registry anchors it
  at once, and *carries* it until a majority has stored it. Each region's replicas [see that commit as it arrives](registry-in-detail.md#early-commits).
- The relay at which blocks enter a far region is its *hub*. It adds its region's acks to those of the sequencer's, which
  arrive just behind the block, and tells its region when the block is both anchored and on a majority.

A plain HTTP write first waits for a quorum check, so it takes two. Inside one region the registry carries only 4 KiB, so that a
lone write's two syncs run at once.

Crowded nodes forward their writes [at the same moments](datagrams-in-detail.md#which-way-a-request-goes). While most writes come in such volleys, the sequencer holds the first for 1 ms so that
they share a block, and inside one region the registry carries none.

Across regions, above 20 MB of blocks a second, the load is *heavy*. The registry then carries nothing, so a write takes two round trips, and
blocks take turns at six trees, or *stripes*. The sequencer sends each block once, and each stripe crosses between regions on its own
connections. For up to 0.7 s after a change either way, the new trees get only duplicates of blocks, which warm up their connections.

The sequencer's window grows while blocks are stored about as fast as in a quiet cluster, and its size is sent with each block. The nodes share it,
and queue the writes that don't fit, with [apps and instances taking turns](../../docs/operate/quotas.md). A longer wait shrinks it only if that is a queue. If the wait stays the same with a third more bytes in flight,
or with 1 MiB at most, the way has got longer, and that wait becomes the quiet one.

An idle sequencer anchors an empty block every 200 ms. The registry ends its term when anchors stop, when a third of
the members report that their forwards go unanswered, or when it is [cut off](cuts-in-detail.md) or [starved](../../docs/internals/slow-servers.md). The next sequencer is a caught-up member near the registry's leader.
In an overloaded cluster the registry [waits longer](mechanisms-from-the-guides.md#quotas-the-servers-own-links).

Every node remembers the last minute's receipts, so any later sequencer recognises a retry. A retry from further back
is refused, never applied twice. So is a write that began at a higher block than a recovery has left. An `Idempotency-Key` is stored with the data instead.

## A join
1. The process attests to the authority, with a nonce from a replica, and registers. A node that has a slot but does not yet store blocks makes a majority harder to reach.
   So the registry admits only a few at a time, the *join window*, and the rest *wait*.
   - A joiner counts as storing only while it acknowledges blocks. One that holds up anchors goes back to waiting, and asks again once its disk works.
   - If anchors would need its ack, as when one of three members is down, its slot is *on trial*: it counts for nothing until the sequencer hears it acknowledge blocks.
   - For five minutes after a crowd of joiners has held up anchors, there is at most one joiner for every two members.
2. As a *joiner* it gets its disk keys from the registry, and asks a random node in its region for the master secret. That
   node makes a quorum check, and encrypts the secret to the joiner's registered key. The joiner checks it against the registry's hash.
3. It stores new blocks at once, and [copies the state](storage-in-detail.md) from nearby members meanwhile. It [serves](../../docs/operate/joining.md) from now on.
4. It becomes a *member* in the first anchor that it acknowledges with the whole state.

A rebooted member skips the window, checks its disk, replays the blocks that it lacks or copies what differs, and serves once it has
applied a head from a quorum check of its own.

A member [leaves](../../docs/operate/membership.md) in an anchor that a majority of the rest acknowledge. The registry's leader says who is silent (`registry/lead/departures`), and the log decides which of those can be spared (`registry/state/silent`, `core/dropping`).

At a cluster's first start, each node may mint a secret and *claim* its hash. The first claim wins and the other secrets
are wiped. The claim is anchored for ever once a majority hold the secret on disk. Folders and clients'
certificates remember its hash, in case the registry is [restored from before](../../docs/operate/recovery.md#two-master-secrets).

## The code
`crates/` and `python/` have what ships.

| Crate | Job |
|---|---|
| `core` | Types, cryptography and messages that all share, and the timers that must relate (`timing.rs`) |
| `consensus` | [Raft over untrusted disks](registry-in-detail.md), without I/O |
| `registry` | A replica's rules, without I/O |
| `witness` | [A witness](mechanisms-from-the-guides.md#witnesses-how-it-works)'s rules and file, without I/O |
| `node` | A key node's protocol, without I/O |
| `store` | [A key node's encrypted storage](storage-in-detail.md) |
| `sockets` | How every program [looks up names and connects](../../docs/use/clients.md#names-and-addresses), and how servers listen |
| `net`, `server` | Links between servers, and the processes around the protocols |
| `service` | What a request means: it authorizes, checks, charges and audits each, and [shares the node](../../docs/operate/quotas.md) between apps. No sockets |
| `front` | A key node's client port: TLS, HTTP, frames and datagrams, and its port for Vault's clients. It only translates for `service` |
| `api` | HTTP's parsing and errors, for both the node and the agent, and the metrics port |
| `vault` | Vault's protocol: its forms, its reads and transit's uses, for both the node and the agent |
| `audit` | [The audit trail](../../docs/operate/audit.md) |
| `backup` | The file that a [backup](../../docs/operate/backup.md) is kept in |
| `folder` | A data folder, in which no link is followed |
| `files`, `import` | Reading people's files, and other tools' secrets |
| `client`, `agent` | The library, and the local agent built on it |
| `kedge` | The command |

`testing/` has what tests it: [hostile hosts](lab.md) in `lab` with its `workloads`, the [simulator](simulator.md), the [models](models.md),
a [fuzz target](fuzzing.md) for each parser, the [mutations](mutations.md), the [independent check](independent-check.md) in `independent`, test doubles in `testkit`,
the linearizability checker of the lab and the simulator in `history`, and the check for import circles in `imports`.

Every interface, and the simulator, passes a client's request to one function, `Client::answer`. It ends by recording a denial (`service/client/denials`) and by checking the
lease's branch (`service/client/branch`). It is timed by `service/trace`, and logged by `service/client/delays` if it is slow. Only a leased derive takes a shortcut, which is that function's first step without a copy of the request.

To follow a request, read these under `crates/*/src`, in order:

| Request | Files |
|---|---|
| A leased derive | `client/driver` → `front/datagrams` or `front/framed` → `front/framed/answers` → `service/client/derives` → `node/serve/gate` → `core/derive` |
| A plain derive | `front/http1` or `front/http2` → `front/http` → `service/client/answer` → `service/client/derives` → `service/client/stamps` or a quorum check → `node/serve/gate` → `core/derive` |
| A quorum check | `service/rounds`, `service/gather` → `node/serve/permits`, `node/serve/rounds` → `registry/nodes`, `registry/rounds` → `consensus/confirm`. Its answer returns the same way, to `service/ticket` |
| A read | `front/framed/answers` or `front/http` → `service/client/answer` → `service/client/reads` → a quorum check → `node/serve/gate/reads` → `store/reader` |
| A borrowed read | `service/client/loans` → `node/node/borrowing`, `node/serve/borrower` → at the lender, `service/client/loans` → `service/client/reads` |
| A write, until it is a block | `service/client/answer` → `service/client/writes` (hashed by `node/write/intake`) → `service/rounds` → `node/write/admission` → `node/write/forwards` → in `node/write/sequencer`: `inbox`, `draft`, `packing`, `weight` |
| Its block, until the answer | `node/write/relay` → `node/write/ledger` → acks by `node/write/relay` → `node/write/sequencer/tally` or `node/write/relay/hub` → `node/write/sequencer/anchoring` → `registry/nodes`, `registry/state/log` → applied by `node/write/ledger` → answered by `node/write/forwards` |
| A join | `server/boot` → `node/join/enrolment` → `registry/nodes`, `registry/lead/window` → `node/catch_up/fetcher` → the holder's `node/catch_up/source` → `node/join/secret` → `node/catch_up/pieces`, `store/copy` → `registry/state/log` → `node/node/standing` |
| A write that a cold start keeps | `node/write/tail` → `registry/roll`, `registry/census/tails` → if its holder can't lead, `registry/handover` and `node/node/handover` → `node/node/sequencing` |
| An order | `registry/desk` → if it is large, `registry/state/orders/rehearsal` → `registry/state/orders/judge`, `commit` → `registry/publisher` → `server/replica/courier` → `server/node/preparing` → `node/knowledge` |
| A login | `client/notary` → `front/login` → `service/petitions` → `registry/petitions` → `server/notary` |
| One on [Vault's port](../../docs/use/vault-port.md) | `front/vault` → `front/vault/confirmed` → a login by `front/vault/stranger` and `server/notary/bearers`, or else `front/vault/holder` → `vault/call` → `front/vault/source` → `service/client/answer` |
| A named key | `client/named` → `service/client/answer` → `service/client/named` → `node/serve/gate/reads/named` → `core/named/seed` |
| A backup | `kedge/operator/backup/take` → `server/errand/desk` → `node/serve/backup` → `store/snapshot` → `backup/write` |

A key node's parts seldom call each other. `node/node` hands each event to the next part, so keep it open beside these:
`mod` has clients' requests and the order in which parts move, `from_peers` and `from_registry` have messages, and `sequencing` has a term's work.
`disk` has the states of the node's disk, of which only `Checked` acknowledges blocks, and `join` has the stages of its join.

A comment that starts with † marks a rule without which a promise breaks. Each has a [mutation](mutations.md).
