# Figures on one machine, before 0.7.0

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/performance.md) is the one that is kept up to date.

These figures are from one machine. For large clusters, regions and faults, see [scale](scale.md).

```sh
./compare                           # everything, three times; about 10 minutes
./compare --only etcd5,kedge5.put   # some systems or rows
```

It fetches Vault with `micromamba`, and etcd and NATS with `apt-get`, unless they are on the `PATH`. This page's etcd and NATS are Debian 12's.
Debian 13's are quicker: on another host, etcd 3.5 read half as much again per CPU-second, and NATS 2.10 wrote twice as fast.
Absolute figures don't carry between machines, so rerun the peers beside Kedge.

## Targets

Ratios of the medians below, at commit bd814e2e. A stamped derive sends [`Kedge-Time`](../../docs/reference/api.md#keys), and a plain one does not. The *bare server* is a [minimal TLS server](#method) that derives keys with no checks.

| Work | Target | Measured | |
|---|---|---|---|
| Plain derive, HTTP/2, per CPU-second | 85% of the bare server | 76% | Missed |
| Stamped derive, HTTP/1.1, per CPU-second | 90% of the bare server | 90% | Just met |
| Derive, library, per CPU-second | Twice the bare HTTP/1.1 server | 20 times | Met |
| Batch | 1 million keys per CPU-second | 3.1 million | Met |
| HMAC by a named key, per CPU-second | 20 times Vault's transit engine | 25 times | Met |
| Linearizable read, per CPU-second | 10 times etcd | 30 times, and 9.8 times NATS | Met |
| Write, 5 nodes, 384 in flight | 4 times etcd's rate, p99 no worse | 1.7 times, with 0.55 of its p99 | Missed |
| The same on 15 nodes | The same | 1.9 times, with 0.44 of its p99 | Missed |
| Write at saturation | The same | 3.3 times, with 0.31 of its p99 | Missed |
| Write, per CPU-second | 3 times NATS | 3.6 times with 384 in flight, and 8.1 at saturation | Met, against NATS 2.9 |

Two figures have no target, since a promise sets their limit. A plain derive over HTTP/1.1 pays for a quorum check, which is a third of its cost and which `Kedge-Time` spares.
A lone write takes two syncs in a row where etcd takes one, since its [mark](architecture-in-detail.md#a-derive-and-a-read) must follow its anchor.

These targets were set by earlier releases. [The journal](../figures-of-0.5.0.md) has the comparisons, and what limits each.

| Work | Target | |
|---|---|---|
| [A fleet's request](#a-fleet), in CPU time | Half of 0.6.0's at 2,500 a second on each node, and 0.7 at 2,000 clients a node in one region | [Missed](../lightly-loaded-nodes.md): 0.63 and 1.15 |
| Its median read across regions | 1.1 round trips | Missed: 1.13 |
| A new client, a login and an idle client | Half of 0.4.0's CPU time | Missed |
| A replica's CPU time | Does not grow with the fleet | Met up to 8,000 clients |
| Derives, reads and writes | No slower than 0.4.0 | Met for library derives and writes. Missed by 4% for plain derives, and by 3 to 8% for reads |
| Library derives, HMACs and writes | As fast as 0.3.0 | Missed |
| [Ten minutes of writes](#ten-minutes-of-writes) at twice the load | 90% of their peak | Met on average. Missed in one half minute of 20 |
| Disk bytes for a write of 1 KB, with compaction | 3 KB | Met: [2.4 KB](../compact-later.md) |
| Watches on one node | 100,000 | [Met](../many-watches.md) |

## Method

The machine is a 32-core AMD EPYC virtual machine, otherwise idle, on a shared host. Its speed drifts by a fifth or more between runs.
Servers run on 20 cores and the load on 12, over loopback. Loops are closed, and every answer is checked. Each row is
timed for 2 s after 1 s of warming up (`--seconds 2`), and the fleet for 4 s after 10. A cell is the median of three runs, with their range in brackets. No run was left out, and no request was refused while timed.

| System | Set-up; all use TLS 1.3 with client certificates |
|---|---|
| Kedge | 3 nodes and 3 replicas for derives; 5 nodes and 5 replicas for secrets. 2 client threads a node. Authorization, metrics and the audit trail are on |
| Bare | 3 processes of 2 threads: hyper, rustls, JSON and the same HKDF, with no checks |
| Vault 2.0.1 | conda-forge's, 3 Raft nodes, transit HMAC. `GOGC=1000`, 4 threads each, the root token, no audit log, all load on the active node |
| etcd 3.4.23 | Debian 12's. Defaults, 4 threads each, TLS between members, gRPC to the members in turn |
| NATS 2.9.10 | Debian 12's. A key-value bucket on all 5 servers' disks, 4 threads each, TLS between them. By its defaults a write is not synced, and a read may be stale |

"Per CPU-s" counts every server process, the registry too. Load is clients × requests in flight on each. `./compare` has more rows and targets than were run for this page: floods, slow clients, other sizes, new connections and the agent.

## Derives

A real fleet's clients ask one request at a time, so size a cluster by `fleet`. A tenth of its requests are reads and writes, and its leases count too. In the library's other rows many requests share a packet.

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `http1` | 256 × 1 | Kedge | 181 (180–188) | 40 (39–41) | 2.3 (2.2–2.4) |
| | | Bare | 304 (296–311) | 51 (49–52) | 1.9 (1.9–1.9) |
| | | Vault | 20 (19–21) | 5.0 (4.7–5.2) | 40 (39–51) |
| `http2` | 24 × 64 | Kedge | 638 (626–668) | 126 (121–130) | 3.9 (3.7–3.9) |
| | | Bare | 971 (956–1,158) | 165 (165–199) | 2.6 (2.5–2.7) |
| `http1_stamped` | 256 × 1 | Kedge | 322 (321–389) | 53 (52–64) | 1.4 (1.4–1.5) |
| | | Bare | 351 (329–358) | 59 (55–60) | 1.9 (1.9–1.9) |
| `http1_traced`, with a `traceparent` | 256 × 1 | Kedge | 180 (175–181) | 39 (38–39) | 2.3 (2.3–2.4) |
| `http2_traced` | 24 × 64 | Kedge | 525 (513–556) | 99 (99–108) | 4.6 (4.5–4.8) |
| `derive`, library | 24 × 64 | Kedge | 5,318 (4,834–5,524) | 1,003 (973–1,015) | 0.49 (0.47–0.54) |
| `batch`, in keys | 24 × 2 × 1,000 | Kedge | 20,032 (19,623–21,152) | 3,145 (3,066–3,302) | 6.6 (5.7–7.0) |
| `hmac` by a named key, library | 24 × 64 | Kedge | 606 (599–632) | 125 (122–132) | 5.4 (5.3–5.5) |
| `fleet` | 6,000, on a schedule | Kedge | 20 (20–20) | 20 (19–21) | 18 (18–18) |

## Secrets

Values have 1,000 bytes, and Kedge is reached through the library. Each system has 5 servers. `put_4k`, with 4,096 in flight, is the row for saturation.

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `get` | 24 × 64 | Kedge | 627 (614–646) | 92 (92–96) | 4.8 (4.4–4.9) |
| | | etcd | 45 (45–46) | 3.0 (2.9–3.1) | 66 (65–68) |
| | | NATS | 138 (133–142) | 9.4 (9.0–9.7) | 34 (29–35) |
| `put` | 24 × 16 | Kedge | 44 (44–46) | 7.8 (7.7–7.9) | 19 (16–20) |
| | | etcd | 26 (25–27) | 2.1 (2.0–2.1) | 34 (34–37) |
| | | NATS | 19 (19–20) | 2.2 (2.1–2.3) | 31 (31–31) |
| `put_4k` | 64 × 64 | Kedge | 130 (129–134) | 18 (17–18) | 54 (53–55) |
| | | etcd | 40 (39–41) | 2.6 (2.5–2.6) | 173 (167–191) |
| | | NATS | 19 (19–20) | 2.2 (2.2–2.3) | 234 (220–237) |

## One request at a time

| Request | p50, ms | p99, ms |
|---|---|---|
| Derive, library | 0.12 (0.12–0.13) | 0.24 (0.22–0.27) |
| Read | 0.54 (0.53–0.55) | 0.90 (0.85–0.96) |
| The same, etcd | 1.1 (0.82–1.1) | 1.7 (1.2–1.8) |
| Write | 2.2 (2.2–2.4) | 3.6 (3.4–3.7) |
| The same, etcd | 1.7 (1.3–1.8) | 2.4 (1.9–2.6) |
| The same, NATS, not synced | 0.63 (0.62–0.65) | 1.2 (1.2–1.2) |

`python/interfaces.py` times one caller through each interface, on small and large inputs. [The journal](../one-caller-through-each-interface.md) has its figures.

## A fleet
With 6,000 clients on three nodes in one region, a request costs the servers 51 µs (47–52). That is the `fleet` row. With fewer clients a node, or across regions, it costs several times as much, since fewer requests share each quorum check and block.

`kedge-lab bench --arrivals 500 --seconds 6` replaces 500 of those clients each second. A new client costs the servers 1.7 ms (1.7–2.0), and one that logs in 2.6 (2.4–3.1), in three runs on 32 cores.

These fleets span Harborline's regions, with five replicas, at commit d186f14a. Each is `kedge-lab run --nodes N --clients C --scale S --server-threads 2`, with a load process for each 2,000 requests a second, on 13 s of `harborline.toml` without its faults.

| Nodes, clients and requests a second | Servers' cores | Derive, p50 / p99, ms | Read | Write |
|---|---|---|---|---|
| 3; 6,000; 20,000 | 2.5 (2.4–2.5) | 2.0 / 5.1 | 73 / 93 | 88 / 111 |
| 12; 8,000; 30,000 | 5.1 (5.0–5.4) | 2.0 / 7.6 | 72 / 95 | 90 / 115 |

The replicas' work falls as a fleet grows, since busy nodes gather their requests for longer. These are the `resting` lines of `--arrivals` with `--clients`, from an earlier build on 10 cores of a busy machine.
At 12,000 clients the load's process ran out of open files; [scale](scale.md) has a larger fleet.

| Clients | Three nodes' cores | Three replicas' cores |
|---|---|---|
| 2,000 | 0.66 (0.63–0.72) | 0.35 (0.34–0.35) |
| 4,000 | 0.57 (0.52–0.67) | 0.21 (0.18–0.25) |
| 8,000 | 0.75 (0.74–0.83) | 0.18 (0.17–0.20) |

## Ten minutes of writes
`kedge-lab bench --seconds 30 --clients 128 --in-flight 64 --own-secrets 8 --client-threads 4`, with `put` 20 times in `--only`, keeps twice as many writes in flight as saturate three nodes, and makes them compact.
One run at commit 1a5389fa averaged 122,000 a second, with no refusal. Its half minutes had 101,000 to 131,000, and a p99 of 107 to 233 ms.
With half as many in flight the best of three spells was 119,000, so the worst half minute had 85% of that peak, and the next worst 94%.

## Decrypts across regions
After a release build, `cargo run --release -p kedge-lab --example leases decrypts` times one library client in each of Harborline's regions, with one key node in each and five replicas. Requests come at random moments.
These are ms, the medians of three alternating spells of 6 s at commit 1a5389fa, on 8 cores of one AMD EPYC machine while other benchmarks ran on the rest.

| Decrypts a second | Default, p50 | [Leased](../../docs/use/keys.md#leased-decrypts), p50 | Default, p99 | Leased, p99 |
|---|---|---|---|---|
| 20 | 68 / 68 / 83 | 0.6 / 0.6 / 0.6 | 75 / 73 / 89 | 1.4 / 1.6 / 1.7 |
| 100 | 69 / 68 / 84 | 0.5 / 0.5 / 0.5 | 75 / 75 / 91 | 2.1 / 1.8 / 1.2 |
| 200 | 70 / 70 / 86 | 0.6 / 0.6 / 0.6 | 76 / 76 / 92 | 73 / 73 / 91 |
| 1,000 | 72 / 72 / 87 | 71 / 71 / 87 | 76 / 76 / 92 | 76 / 76 / 93 |

Each cell is us-east / us-west / eu-west. The worst leased p99 was 2.4 ms at 20 a second, 68 at 100, and 91 at 200.

## Derives without leases
The same program with `derives` turns [an app's leases](../../docs/operate/revocation.md#turning-an-apps-leases-off) on and off in turn. These are ms, the medians of nine spells of 6 s, on an idle 32-core AMD EPYC machine.

| Derives a second | Default, p50 | Leases off, p50 | Default, p99 | Leases off, p99 |
|---|---|---|---|---|
| 20 | 0.4 in each region | 68 / 68 / 83 | 0.8 | 73 / 72 / 88 |
| 1,000 | 0.4 | 71 / 71 / 87 | 0.9 | 76 / 76 / 91 |

The worst p99 without leases was 116 ms, in the first spell after the order.

## Small jobs beside much data
`testing/time_small_jobs.py KEDGE 2000:1 300000:1000`, with one key node on 32 cores of AMD EPYC. These are ms, the medians and ranges of three alternating runs. The last column is one run of `10000000:1`.

| | 2,000 secrets, 1 version | 300,000 secrets, 1,000 versions | 10 million secrets |
|---|---|---|---|
| A plan to roll back one change | 13 (12–13) | 18 (14–18) | 17 |
| The same, 0.4.0 | 50 (37–59) | 9,903 (9,795–11,321) | |
| A P-256 signature through Vault's protocol | 1.9 (1.8–2.1) | 2.1 (1.9–2.6) | |
| The same, 0.4.0 | 1.9 (1.7–1.9) | 26 (25–35) | |
| An export of the last 5 s of the audit trail | 20 (17–23) | 30 (28–36) | 44 |
| The same, 0.4.0 | 19 (14–20) | 245 (223–331) | |
| An increment after one overwrite | 20 (18–22), 1.7 KB | 420 (341–426), 51 KB | 9,715, 52 KB |
| The same, 0.4.0 | 21 (20–21), 37 KB | 301 (284–391), 5.4 MB | |

## The store

`cargo run --release -p kedge-store --example measure -- fill FOLDER SECRETS VALUE_BYTES`, then `open`, `read` or `copy`. Names have 34 bytes.
These are single runs of development builds of 0.3.0, no later than commit 2f2b766, on a 32-core virtual machine. "Busy" means that other work shared its cores.

| Each secret written once | To 33 million, quiet | To 50 million, busy |
|---|---|---|
| Resident memory while writing, bytes a key, from 18 million on | 49 to 50 | 48 to 51 |
| Thousand puts per CPU-second in the store | 391 to 424 | 302 to 372 |
| Longest call on the protocol's thread | 8.8 ms by the clock | 7.9 ms of CPU time, and far longer by the clock |
| Slowest read | 15 ms | |
| The last opening | 2.6 s, 15 CPU-seconds | 6.9 s, 29 CPU-seconds, and a peak of 54 bytes a key |

**The target of 64 bytes a key is met with one version, and missed with any history.** At 5 million secrets, on a busy machine, a key took 53 bytes with one version and 96 with two.
At one million, each further version took 25 to 35 bytes. [The journal](../a-large-store.md) says where they go.
