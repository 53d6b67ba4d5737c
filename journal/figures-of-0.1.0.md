# The figures of 0.1.0

What the first release measured, as its manual gave it. [Scale](../docs/evidence/scale.md) and [performance](../docs/evidence/performance.md) have today's. Its lab left
time without a majority out of the on-time share, and guessed the clocks' error: see [an honest measure](an-honest-measure.md).

## On many machines

### Method

The machines were VMs on shared hosts, whose traffic crosses tunnels that use the VMs' own cores. Speeds vary between runs,
and processors by up to a factor of two between machines. Each figure is from one run, unless it says otherwise.

Harborline, one fault at a time, the surge and the flood ran once each on commit `aa8f60f`, each on a new cluster. The hosts were
busy: they withheld up to 2 cores from some VMs. Everything else is marked as from an earlier build, which had an older
relay tree, write queue and library.

| Machines | Cores each | What they ran |
|---|---|---|
| 60, and 6 to add | 3 | One key node each |
| 134 more, for the runs with 200 nodes | 2 | The same |
| 5 | 4 | A replica each: two in us-east, two in us-west, one in eu-west |
| 36, or 12 for the runs with 200 nodes | 4 | Clients, a third in each region |

Each core came with 4 GiB. Round trips were 65 ms from us-east to us-west, 80 ms to eu-west, 140 ms between those two, plus
the tunnels' [own delay](#without-faults). The MTU was 60,000 bytes, and an fsync took under a millisecond. Mutual TLS, authorization,
metrics and the audit trail were on.

The runs follow [the lab's steps for other machines](evidence/lab.md#a-cluster-that-you-run-yourself). Clients use the library, and a wait runs from the
scheduled send. `kedge-lab check` judged the answers, allowing 25 ms of clock error. A partition cuts off servers only, and
took up to 1.5 s to reach or leave every machine. A *new* client is one that has not yet had its first answer, so it has no lease.
Bytes and memory come from each server's metrics and `/proc`, read once a second.

### Harborline

`testing/workloads/harborline.toml`, unchanged: 60 nodes, 5 million secrets, 40,000 clients, 120,000 derives, 12,000 reads and
1,000 writes a second for 240 s, with all seven faults.

| Figure | Measured | Bound |
|---|---|---|
| On time | 99.9997% of 32 million | 99.99% |
| Late derives | 89 of 28.8 million, all from new clients | |
| Derive p99 | 67 ms | 80 |
| Read p99 | 157 ms | 200 |
| Write p99 | 216 ms | 350 |
| A new client's first answer, p99 | 299 ms | 800 |
| Refused | 8 writes, and no derive | 0.01%, and 0.001% of derives |
| Longest pause in writes | 0.63 s | 2.5 |
| Revocation, to the last data in or out | 0.03 s | 10 |
| An added node serves | 65 s | 120 |
| Recovery, from a rolled-back disk | 21 s | 30 |

Seven of the late derives fell in the registry's election, and the rest in the partition or just after it.

| One node with 5 million secrets | Measured |
|---|---|
| Peak resident, the loading included | 550 MB at the median, and 666 MB at worst |
| Disk | 6.2 to 6.6 GB |
| Restart to serving, with its files in the page cache | 4.7 s |
| Received in the 25 s after a rollback by 100,000 writes | 118 MB, while a healthy node received 30 MB |

Loading the secrets took 215 s.

### One fault at a time

`testing/workloads/one-at-a-time.toml`: Harborline's nodes, clients and rates, with 250,000 secrets. The two planned stops (SIGTERM)
were added by hand. Each row covers 12 s around its fault, or 27 s for a region. us-east held the leader and the sequencer both times.

| Fault | Longest pause in writes | Derive p99.9 | Late derives, new clients | Late derives, others | Writes refused |
|---|---|---|---|---|---|
| None, for the first 19 s | 0.10 s | 32 ms | 0 | 0 | 0 |
| One node killed | 0.01 s | 38 ms | 0 | 0 | 0 |
| One node paused | 0.01 s | 39 ms | 0 | 0 | 0 |
| One node slowed tenfold | 0.01 s | 47 ms | 0 | 0 | 0 |
| Sequencer killed | 0.67 s | 31 ms | 0 | 0 | 0 |
| Registry leader killed | 0.16 s | 37 ms | 3 | 0 | 0 |
| Sequencer stopped | 0.40 s | 35 ms | 0 | 0 | 0 |
| Registry leader stopped | 0.14 s | 47 ms | 0 | 0 | 0 |
| us-east cut off | 1.21 s | 159 ms | 320 | 124 | 854 |
| us-east killed | 0.75 s | 176 ms | 330 | 1,142 | 154 |

No derive or read was refused. Nearly all the refused writes were due within 2 s of a region's loss, and had no answer by
their deadline. Outside us-east, only new clients had a late derive.

#### Without faults

In those first 19 s, the load machines also timed bare TCP round trips of 128 bytes to the key nodes' machines. A derive needs one
inside the region. A read needs that one, and one to the next nearest region. Each cell has p50 / p99, in ms.

| Clients in | Bare, in the region | Derive | Bare, to the next region | Read | Write |
|---|---|---|---|---|---|
| us-east | 2.2 / 13.8 | 2.2 / 17.5 | 66.5 / 81 | 73.7 / 90 | 94 / 121 |
| us-west | 2.0 / 10.4 | 2.0 / 10.4 | 66.1 / 73 | 73.9 / 90 | 162 / 197 |
| eu-west | 2.0 / 11.7 | 2.0 / 10.9 | 81.0 / 88 | 92.2 / 112 | 175 / 209 |

So the tunnels account for nearly all of a derive's wait. A median read takes 7 to 11% longer than its two bare round trips.

### Surges

Each had 60 nodes, 40,000 clients and 250,000 secrets.

| Workload | Result |
|---|---|
| `surge.toml`: every rate triples for 20 s | All on time. Derive p99 was 46 ms, and a bare round trip's 23 ms in the first 9 s. The median node used 0.5 cores. |
| `cold-start.toml`, on an earlier build: clients start in 10 s, and read 120,000 secrets a second | All 1.24 million requests on time. A client's first answer took 111 ms at p99, and a read 150 ms. 39,342 clients started, since arrivals are random. |

| `write-flood.toml` | 25,000 writes a second for 10 s | Then 80,000 for 15 s |
|---|---|---|
| Answered a second: mean, and worst second | 20,200 and 7,300 | 21,100 and 7,800 |
| Their p50, p99 | 0.42, 1.4 s | 0.62, 1.4 s |
| A refusal's p50, p99, in the slowest region | 54, 208 ms | 59, 192 ms |
| Neither answered in time nor clearly refused | 6 | 3,155 |
| Share answered: median app, and worst app of those with 30 writes or more | 81%, 62% | 28%, 14% |
| Read p99 | 673 ms | 820 ms |

Every read was on time, and every derive but two from new clients. The second after the flood lost 59 writes, and later ones none.

### Growing and shrinking

From an earlier build.

| 140 machines join at once | 60 nodes, 50,000 secrets, a tenth of Harborline's rates (two runs) | 59 nodes, 5 million secrets, Harborline's rates |
|---|---|---|
| All hold the secret | 2.2 s, 2.2 s | 2.4 s |
| All serve | 3.9 s, 3.8 s | 80 s |
| Longest pause in writes | 0.07 s, 0.08 s | 0.08 s |
| Derive p99 before, and during | 3.6 and 3.5 ms; 3.4 and 4.3 ms | 20 and 24 ms, with busy load machines |
| Most exchanges sealed by one node | 6 of 140 in the second run | 6 of the 135 counted |
| Late requests | 0 | 4 of 22.6 million |

The first is `join-storm.toml`. In the second, one source in each region was killed 30 s into the copy. Plain TCP from the same
sources to the same disks, without other load, gave the median joiner 281 MB/s and the slowest 205 MB/s: 30 s for 6.2 GB.

| From 200 nodes, at the first column's size | Result |
|---|---|
| 140 get SIGTERM at once, with `leave_on_stop` | Gone in 2.1 s. No request was late or refused. |
| 140 are killed, and 5 s later one `kedge node remove` names them | The command took 0.3 s, writes resumed at once, and nothing was lost. Before the library's fix for leaving, about 1% of other requests failed for 8 s; this was not run again. |

### Starting and power loss

From an earlier build.

| Case | Result |
|---|---|
| 200 nodes and 5 replicas start at once with empty disks, 20 runs | Every run had one secret: all 200 derived the same key. Each wiped 38 to 191 rival secrets. The last node served after 3.0 to 3.3 s. |
| `power-loss.toml`: 200 nodes, 60,000 secrets, 5,000 writes a second. All nodes and replicas lose power, twice, a region every 0.7 s. | Unsynced writes were dropped from every disk, and no acknowledged write was lost. All served within 7 s of their start, and writes were back at full rate after 12.5 s. |

### Cost against node count

From an earlier build. `sync-cost.toml`: 1,000 writes of 1,000 bytes a second, then none, while one cluster grows. Bytes are those to and from
other servers, without TLS's and TCP's headers. The busiest node in a write is the sequencer.

![Bytes against node count](evidence/scale/cost.svg)

| Key nodes | 20 | 60 | 200 |
|---|---|---|---|
| KB a write: busiest node, median node | 7.3, 1.3 | 6.8, 1.2 | 6.8, 1.1 |
| Idle KB/s: busiest node, median node | 5.9, 2.2 | 6.2, 1.7 | 8.6, 1.7 |
| Idle KB/s at the busiest replica | 71 | 109 | 231 |
| Write p50, p99 | 136, 154 ms | 143, 164 ms | 158, 273 ms |

A stored record has no part that depends on the number of nodes.

### Missed targets

| Target | Measured | Cause |
|---|---|---|
| 99.99% of `one-at-a-time.toml` on time | 99.989% | The two losses of us-east. When it is killed, its 13,000 clients all turn abroad at once, and 1,129 leased derives were late in 2 s. An earlier build had fewer late derives on quieter hosts; which of the two matters was not tested. |
| Derive p99.9 under 20 ms while one node is killed, paused or slowed | 38 to 47 ms, though none was late | It was above 20 ms without a fault too, and a bare round trip's was 25 ms. |
| Leased derive p99 under 2 ms | 10 to 18 ms | A bare round trip's is about the same, so these VMs cannot settle it. |
| Reads within 15% of one round trip | At the median, 13 to 14% over in the US and 15.2% in eu-west, and up to 20% in the quiet seconds of the surge's run. At p99, 39 to 40% over. | At the median, the tunnels add 3 to 4 ms of the 9 to 12. The rest was not traced. |
| Past saturation, useful writes stay within 10% of their peak | 15 to 18% below the 24,700 a second of the flood's first 3 s | Not traced. The rate swings widely from second to second, and no term ended. |
| 140 nodes copy 5 million secrets within 1.5 times what the network allows | 2.7 times, on an earlier build | The sources ran out of CPU, and the first 20 s go on records alone. |

Not run on these machines: overwriting 5 million keys twice, and compaction's pauses. [The journal](storage-engine.md) has both for one store.

## On one machine

### Targets

| Work | Target | Measured | |
|---|---|---|---|
| Derive, HTTP/1.1, per CPU-second | 16 times Vault | 7.6 times | Missed |
| | 80% of the bare server | 62% with 256 connections, 72% with 2,048 | Missed |
| Derive, library, per CPU-second | Twice the bare HTTP/1.1 server | 22 times | Met |
| Batch | 1 million keys per CPU-second | 3.3 million | Met |
| Linearizable read, per CPU-second | 10 times etcd | 34 times | Met |
| Write, 5 nodes | Twice etcd's rate, p99 no worse | 1.9 times, with a better p99; at saturation 1.9 times, with a p99 13% worse | Missed |
| Write, 15 nodes | The same | 2.2 times, with a better p99 | Met |
| New connections, per CPU-second | 80% of the bare server | 82% | Met, barely |
| Past saturation | 90% of the peak rate | HTTP/1.1 101%, writes 105% | Met |
| | | Library derives 71% | Missed |

Other series on the same kind of machine fell on both sides of several targets: [plain derives](one-round-for-all-threads.md),
[writes](a-shorter-write.md) and [the flood of writes](too-many-writes.md), which there kept only 85%.

- **Plain derives.** The bare server itself is only 12 times Vault, and three quarters of its time is the kernel, TLS and HKDF. Kedge adds a
  confirm round, which is a fifth of its time. The library's lease avoids the round, and its frames share each system call.
- **Writes.** With 384 in flight the rate follows the wait, of which storing on a majority is the largest part and anchoring the next.
- **A flood of library derives.** The servers use under half of their 6 threads' time, and each derive costs less than at the peak, so
  the limit is probably the load's 61,440 tasks.

### Method

The machine is a 32-core AMD EPYC virtual machine with Linux 6.18 and one ext4 disk, otherwise idle, on a shared host.
Its speed drifts by a fifth or more between runs. The figures are from commit 77cac6d.
Servers run on 20 cores and the load on 12, over loopback. Loops are closed, and every answer is checked. Each row is
timed for 2 s after 1 s of warming up (`--seconds 2`). A cell is the median of three runs, with their range in brackets.

| System | Set-up; all use TLS 1.3 with client certificates |
|---|---|
| Kedge | 3 nodes and 3 replicas for derives; 5 or 15 nodes and 5 replicas for secrets. 2 client threads a node. Authorization, metrics and the audit trail are on |
| Bare | 3 processes of 2 threads: hyper, rustls, JSON and the same HKDF, with no checks |
| Vault | conda-forge's, 3 Raft nodes, transit HMAC. `GOGC=1000`, 4 threads each, the root token, no audit log, all load on the active node |
| etcd 3.4.23 | Defaults, 4 threads each, TLS between members, gRPC to the members in turn |

"Per CPU-s" counts every server process, the registry too. Load is clients × requests in flight on each.

### Derives

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `http1` | 256 × 1 | Kedge | 171 (170–204) | 37 (37–44) | 2.4 (2.2–2.5) |
| | | Bare | 359 (324–462) | 60 (54–77) | 1.4 (1.2–1.5) |
| | | Vault | 19.7 (19.1–25) | 4.9 (4.7–6.3) | 136 (110–153) |
| `http1_2k` | 2,048 × 1 | Kedge | 211 (190–217) | 33 (29–34) | 13.7 (12.4–13.8) |
| | | Bare | 275 (251–362) | 46 (42–60) | 9.9 (8.5–10.6) |
| `http2` | 24 × 64 | Kedge | 309 (270–422) | 82 (72–83) | 8.5 (7.6–8.7) |
| | | Bare | 970 (914–1,086) | 168 (160–187) | 3.0 (2.5–3.3) |
| `derive`, library | 24 × 64 | Kedge | 5,882 (5,428–6,334) | 1,351 (1,332–1,419) | 0.47 (0.42–0.52) |
| `batch`, in keys | 24 × 2 × 1,000 | Kedge | 13,394 (13,103–13,481) | 3,271 (3,221–3,284) | 8.7 (8.7–9.0) |
| `agent`, its CPU too | 64 × 1 | Kedge | 60 (44–61) | 47 (34–47) | 1.6 (1.6–2.0) |
| `connect` | 256 × 1 | Kedge | 12.2 (11.3–13.2) | 1.9 (1.7–2.0) | 33 (33–36) |
| | | Bare | 13.2 (13.1–14.4) | 2.3 (2.3–2.5) | 39 (36–40) |

### Secrets

Values have 1,000 bytes, and Kedge is reached through the library, unless the row says otherwise.

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `get` | 24 × 64 | Kedge, 5 | 813 (690–832) | 101 (88–108) | 3.9 (3.4–4.4) |
| | | etcd, 5 | 43 (42–44) | 3.0 (2.9–3.0) | 71 (69–72) |
| `get_plain`, HTTP/1.1 | 256 × 1 | Kedge, 5 | 172 (146–192) | 23 (20–25) | 3.0 (2.3–3.9) |
| `get_32`, 32 bytes | 24 × 64 | Kedge, 5 | 865 (562–954) | 112 (87–120) | 3.5 (3.3–5.5) |
| `get_64k`, 64 KiB | 24 × 4 | Kedge, 5 | 51 (41–61) | 7.3 (5.8–7.4) | 4.4 (3.5–5.7) |
| `put` | 24 × 16 | Kedge, 5 | 44 (39–45) | 7.6 (6.6–7.7) | 26 (23–28) |
| | | etcd, 5 | 23 (23–25) | 1.7 (1.7–1.9) | 40 (36–46) |
| | | Kedge, 15 | 29 (28–31) | 3.2 (3.0–3.3) | 40 (29–40) |
| | | etcd, 15 | 12.8 (11.6–13.1) | 0.83 (0.77–0.86) | 68 (61–71) |
| `put_4k` | 64 × 64 | Kedge, 5 | 67 (62–69) | 11.4 (10.6–11.5) | 213 (138–213) |
| | | etcd, 5 | 35 (34–37) | 2.2 (2.2–2.3) | 189 (188–189) |
| `put_plain`, HTTP/1.1 with `Idempotency-Key` | 256 × 1 | Kedge, 5 | 24 (19.1–25) | 3.1 (2.6–3.4) | 19.1 (18.6–25) |
| `put_32`, 32 bytes | 24 × 16 | Kedge, 5 | 56 (52–59) | 10.2 (9.1–10.4) | 13.1 (12.9–13.2) |
| `put_64k`, 64 KiB | 24 × 1 | Kedge, 5 | 1.6 (1.5–1.7) | 0.29 (0.27–0.30) | 35 (30–38) |

A system's rows share one cluster, so Kedge's `put_4k` follows `put_64k`. etcd's does not.

### One request at a time

| Request | p50, ms | p99, ms |
|---|---|---|
| Derive, library | 0.10 (0.10–0.11) | 0.16 (0.16–0.19) |
| Derive, through the agent | 0.21 (0.20–0.23) | 0.39 (0.38–0.44) |
| Derive, HTTP/1.1 | 0.56 (0.45–0.57) | 0.95 (0.72–0.98) |
| `kedge derive`, the whole process | 11.0 (8.9–11.1) | 13.4 (11.7–17.0) |
| Read, Kedge, 5 | 0.52 (0.48–0.59) | 1.1 (0.96–1.2) |
| Read, etcd, 5 | 2.0 (1.4–2.1) | 2.7 (2.1–3.0) |
| Write, Kedge, 5 | 2.3 (2.2–2.8) | 6.5 (3.6–7.4) |
| Write, etcd, 5 | 2.8 (2.3–2.9) | 4.0 (3.5–4.2) |

### Past saturation

| Row | Load | Thousands a second | Against | Refusals | The slowest client, over the mean |
|---|---|---|---|---|---|
| `http1_16k` | 16,384 × 1 | 213 (191–219) | `http1_2k` | None; they wait, p99 96 ms | 0.86 |
| The bare server | 16,384 × 1 | 263 (251–292) | `http1_2k` | None; p99 81 ms | 0.87 |
| `derive_flood` | 240 × 256 | 4,195 (3,882–4,415) | `derive` | None; p99 20 ms | 0.75 |
| `put_flood` | 240 × 256 | 71 (70–73) | `put_4k` | About 720,000 a run, p99 143 ms | 0.59 |

### Against the first working version

`kedge-lab bench` (3 nodes, 3 replicas) ran three times on commit 89cc028, alternating with the tag `first-working`, on a machine
of the same size that ran nothing else.

| Thousands | A second | `first-working` | Per CPU-s | `first-working` |
|---|---|---|---|---|
| Derive, HTTP/1.1 | 176 (174–178) | 172 (164–183) | 38 (38–39) | 30 (29–31) |
| Derive, library | 5,445 (5,285–5,489) | 5,776 (5,731–6,111) | 1,258 (1,180–1,279) | 1,255 (1,196–1,257) |
| Batch, in keys | 14,120 (13,859–14,468) | 15,177 (15,053–15,526) | 3,241 (3,217–3,313) | 3,353 (3,118–3,371) |
| Read, HTTP/1.1 | 141 (140–142) | 150 (143–152) | 30 (29–30) | 26 (25–26) |
| Read, library | 653 (648–702) | 686 (643–711) | 133 (132–137) | 120 (114–123) |
| Write, HTTP/1.1 | 29 (27–30) | 28 (28–29) | 5.8 (5.6–6.3) | 5.6 (5.6–5.7) |
| Write, library | 44 (43–45) | 42 (41–42) | 10.7 (10.3–10.9) | 11.5 (11.2–11.7) |
| List | 42 (38–42) | 41 (38–43) | 10.3 (9.5–10.4) | 8.9 (7.9–8.9) |
| New connection | 11.7 (11.1–13.0) | 12.0 (11.6–12.3) | 1.8 (1.7–2.0) | 1.8 (1.8–1.9) |

### The store

`cargo run --release -p kedge-store --example measure -- write FOLDER 5000000`, then `read` and `copy`: 5 million secrets of
1,000 bytes, each written three times. These are from one run, while other work kept about 7 cores busy.

| Figure | Measured |
|---|---|
| Peak resident memory while writing | 600 MiB |
| Disk, over the values' size | 1.27 once settled, and 1.39 before |
| Opening | 6.1–7.5 s |
| Catching up after 1, 100 and 10,000 missed writes | 7 KB, 490 KB and 37 MB |
| Longest pause of the protocol's thread | 15 ms while writing, and 49 ms while copying |
