# The figures of 0.3.0 and 0.4.0

What the manual of 0.4.0 gave, with its comparisons to earlier releases. [Performance](../docs/evidence/performance.md) has today's.

## Targets

Ratios of the medians below, at commit fc44db4. A stamped derive sends [`Kedge-Time`](../docs/reference/api.md#keys), and a plain one does not. The *bare server* is a [minimal TLS server](#method) that derives keys with no checks.

| Work | Target | Measured | |
|---|---|---|---|
| Plain derive, HTTP/1.1, per CPU-second | 16 times Vault | 8.1 times | Missed |
| | 90% of the bare server | 84% | Missed |
| Plain derive, HTTP/2, per CPU-second | 85% of the bare server | 76% | Missed |
| Stamped derive, HTTP/1.1, per CPU-second | 90% of the bare server | 120% | Met |
| Stamped derive, HTTP/2, per CPU-second | 85% of the bare server | 100% | Met |
| Derive, library, per CPU-second | Twice the bare HTTP/1.1 server | 23 times | Met |
| Derive, through the agent, per CPU-second | Twice 0.1.0 | 1.3 times 0.2.0. The agent of 0.1.0 was not run | Missed |
| Batch | 1 million keys per CPU-second | 3.1 million | Met |
| HMAC by a named key, per CPU-second | 20 times Vault's transit engine | 38 times | Met |
| Linearizable read, per CPU-second | 10 times etcd | 22 times, and 12 times NATS | Met |
| Write, 5 nodes, 384 in flight | 4 times etcd's rate, p99 no worse | 2.1 times, with 0.41 of its p99 | Missed |
| Write at saturation | The same | 3.9 times the 37,000 that etcd 3.4 made on a quieter host. 4.5 times the runs below, with 0.25 of their p99 | Missed |
| | 2.5 times 0.2.0 | 2.1 times | Missed |
| Write, per CPU-second | 3 times NATS | 2.7 times with 384 in flight, and 5.2 at saturation | Missed |
| | Twice `first-working` | 0.82 times | Missed |
| A lone write | Never slower than etcd's | 0.80 times its median wait, but 1.08 times its p99 | Missed |
| New connections, per CPU-second | 80% of the bare server | 90% | Met |

**Against 0.2.0,** writes gain 18% per CPU-second with 384 in flight, and 31% at saturation. Plain HTTP/1.1 derives lose 8%, library derives 5% and batches 4%, each with ranges that overlap.
On 15 nodes, a write's p99 was over 50 ms in two runs of three, against 0.2.0's 20 ms. The cause was not traced.

## Method

The machine is a 32-core AMD EPYC virtual machine, otherwise idle, on a shared host. Its speed drifts by a fifth or more between runs.
Servers run on 20 cores and the load on 12, over loopback. Loops are closed, and every answer is checked. Each row is
timed for 2 s after 1 s of warming up (`--seconds 2`). A cell is the median of three runs, with their range in brackets. No run was left out, and no request was refused while timed.

Runs of commit fc44db4, the bare server and Vault alternated with runs of 0.2.0, etcd and NATS. In each of the latter, the cores waited 8 to 32 s in all for the host, beside 700 s of work.
In the former they waited under 1 s. That may favour Kedge against those three.

| System | Set-up; all use TLS 1.3 with client certificates |
|---|---|
| Kedge | 3 nodes and 3 replicas for derives; 5 or 15 nodes and 5 replicas for secrets. 2 client threads a node. Authorization, metrics and the audit trail are on |
| Bare | 3 processes of 2 threads: hyper, rustls, JSON and the same HKDF, with no checks |
| Vault 2.0.1 | conda-forge's, 3 Raft nodes, transit HMAC. `GOGC=1000`, 4 threads each, the root token, no audit log, all load on the active node |
| etcd 3.5.16 | Debian 13's. Defaults, 4 threads each, TLS between members, gRPC to the members in turn |
| NATS 2.10.27 | Debian 13's. A key-value bucket on all 5 servers' disks, 4 threads each, TLS between them. By its defaults a write is not synced, and a read may be stale |

"Per CPU-s" counts every server process, the registry too. Load is clients × requests in flight on each. `./compare` has more rows and targets than were run for this page: floods, slow clients, other sizes, and etcd on 15 members.

## Derives

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `http1` | 256 × 1 | Kedge | 174 (173–192) | 38 (38–41) | 2.5 (2.2–2.5) |
| | | 0.2.0 | 190 (180–192) | 41 (39–42) | 2.2 (2.1–2.3) |
| | | Bare | 269 (269–270) | 45 (45–45) | 2.1 (2.1–2.3) |
| | | Vault | 19.0 (17.3–20.1) | 4.7 (4.3–5.0) | 44 (43–218) |
| `http2` | 24 × 64 | Kedge | 594 (575–638) | 114 (112–123) | 4.0 (3.8–4.2) |
| | | 0.2.0 | 572 (532–584) | 110 (100–112) | 4.4 (4.3–4.7) |
| | | Bare | 888 (842–958) | 150 (143–164) | 2.7 (2.7–2.8) |
| `http1_stamped` | 256 × 1 | Kedge | 341 (322–359) | 56 (53–59) | 1.3 (1.3–1.4) |
| | | Bare | 280 (277–283) | 47 (46–47) | 2.1 (2.0–2.1) |
| `http2_stamped` | 24 × 64 | Kedge | 912 (893–999) | 155 (149–168) | 2.5 (2.5–2.8) |
| | | Bare | 901 (866–949) | 156 (147–163) | 2.9 (2.8–2.9) |
| `derive`, library | 24 × 64 | Kedge | 4,938 (4,733–5,096) | 1,015 (993–1,081) | 0.51 (0.48–0.57) |
| | | 0.2.0 | 5,361 (4,941–6,046) | 1,067 (977–1,195) | 0.47 (0.45–0.62) |
| `batch`, in keys | 24 × 2 × 1,000 | Kedge | 17,641 (17,078–18,170) | 3,148 (3,034–3,245) | 11.4 (10.7–11.6) |
| | | 0.2.0 | 19,644 (17,432–20,048) | 3,288 (3,048–3,308) | 9.7 (9.5–11.2) |
| `agent`, its CPU too | 64 × 1 | Kedge | 78 (75–80) | 59 (56–61) | 1.2 (1.2–1.2) |
| | | 0.2.0 | 60 (56–65) | 47 (44–50) | 1.7 (1.6–2.2) |
| `connect` | 256 × 1 | Kedge | 12.7 (12.1–13.5) | 1.9 (1.8–2.0) | 34 (34–37) |
| | | 0.2.0 | 11.1 (11.0–11.3) | 1.7 (1.6–1.7) | 37 (37–42) |
| | | Bare | 12.2 (11.8–12.3) | 2.1 (2.0–2.1) | 49 (45–51) |
| `hmac` by a named key, library | 24 × 64 | Kedge | 1,111 (1,110–1,166) | 180 (180–188) | 2.6 (2.4–2.7) |

The clients of `connect` dial again with the same certificates, which costs a node less than certificates that it has never seen.

## Secrets

Values have 1,000 bytes, and Kedge is reached through the library. Each system has 5 servers unless the row says otherwise. `put_4k`, with 4,096 in flight, is the row for saturation.

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `get` | 24 × 64 | Kedge | 649 (630–657) | 97 (92–98) | 4.4 (4.4–5.0) |
| | | 0.2.0 | 620 (579–669) | 95 (83–98) | 4.9 (4.2–5.5) |
| | | etcd | 71 (69–71) | 4.4 (4.3–4.5) | 41 (41–43) |
| | | NATS | 119 (111–122) | 8.1 (8.0–8.3) | 67 (66–78) |
| `put` | 24 × 16 | Kedge | 51 (47–51) | 9.0 (8.4–9.5) | 15.3 (13.9–16.4) |
| | | 0.2.0 | 40 (36–40) | 7.6 (7.0–7.9) | 15.3 (15.3–16.2) |
| | | etcd | 24 (22–27) | 1.8 (1.8–2.0) | 37 (33–37) |
| | | NATS | 38 (37–38) | 3.3 (3.3–3.4) | 25 (20–34) |
| `put_4k` | 64 × 64 | Kedge | 143 (132–145) | 18.0 (17.8–18.8) | 57 (53–58) |
| | | 0.2.0 | 69 (61–71) | 13.8 (13.0–14.5) | 94 (90–111) |
| | | etcd | 32 (30–33) | 2.1 (2.0–2.2) | 232 (228–248) |
| | | NATS | 37 (35–39) | 3.5 (3.4–3.5) | 126 (122–134) |
| `put`, 15 nodes | 24 × 16 | Kedge | 31 (30–31) | 3.4 (3.4–3.7) | 53 (17–65) |
| | | 0.2.0 | 27 (26–28) | 3.1 (2.8–3.2) | 20 (19–22) |

## One request at a time

| Request | p50, ms | p99, ms |
|---|---|---|
| Derive, library | 0.13 (0.12–0.13) | 0.27 (0.23–0.27) |
| The same, 0.2.0 | 0.13 (0.12–0.14) | 0.26 (0.22–0.29) |
| Read | 0.52 (0.49–0.61) | 0.95 (0.91–1.07) |
| The same, 0.2.0 | 0.58 (0.48–0.64) | 0.98 (0.86–1.28) |
| The same, etcd | 1.3 (1.2–1.6) | 1.9 (1.8–2.3) |
| Write | 1.7 (1.6–1.9) | 3.3 (3.0–6.4) |
| The same, 0.2.0 | 2.1 (2.1–2.5) | 3.9 (3.2–5.3) |
| The same, etcd | 2.1 (1.9–2.3) | 3.1 (2.8–3.3) |
| The same, NATS, not synced | 0.94 (0.93–0.96) | 1.5 (1.4–1.5) |

`python/interfaces.py` times one caller through each interface, on small and large inputs. [The journal](one-caller-through-each-interface.md) has its figures.

## Against 0.3.0

`kedge-lab bench --seconds 2 --only derive_plain,derive,hmac,get,put` ran three times on commit 9b6987fc, alternating with 0.3.0, on a 32-core machine that ran nothing else.
Neither refused a request. An HMAC now waits for a quorum check. The cause of the library derives' cost was not profiled; each instance's leased keys are now counted.
A write waits for [one more sync](bugs/the-last-write-before-a-power-loss.md), which by itself costs 12% of the writes a second.

| Thousands | A second | 0.3.0 | Per CPU-s | 0.3.0 | Change in each |
|---|---|---|---|---|---|
| Derive, HTTP/1.1 | 174 (168–175) | 172 (171–172) | 38 (37–38) | 37 (37–38) | +1%, +1% |
| Derive, library | 4,777 (3,889–5,276) | 4,879 (4,813–4,944) | 870 (799–917) | 1,054 (1,045–1,110) | −2%, −17% |
| HMAC, library | 494 (490–511) | 1,098 (1,014–1,166) | 101 (97–104) | 178 (175–191) | −55%, −44% |
| Read, library | 591 (545–610) | 595 (570–644) | 129 (123–129) | 128 (128–151) | −1%, 0% |
| Write, library | 52 (50–52) | 61 (57–63) | 12.5 (12.1–12.5) | 14.8 (13.7–15.2) | −15%, −15% |

Faults and joins were timed the same way, with `kedge-lab run`. The first four rows are of commit f602a0b4, with their three workloads running side by side, and the others of 88dbff3f.

| Seconds | Workload | Now | 0.3.0 |
|---|---|---|---|
| Writes pause when the sequencer is killed | `smoke.toml` | 0.29 (0.29–0.31) | 0.31 (0.29–0.31) |
| When the registry's leader is | The same | 0.02 (0.02–0.02) | 0.02 (0.01–0.02) |
| When every key node restarts | `shocks/nodes-restart.toml`, 9 nodes and 5,000 secrets | 0.84 (0.84–0.86) | 0.75 (0.69–0.89) |
| When every server does | `shocks/restart.toml`, the same | 1.41 (1.39–1.77) | 1.16 (1.15–1.20) |
| 200 new nodes all serve | `smoke.toml --nodes 200`, without its faults | 2.8 (2.8–2.8) | 1.8 (1.7–2.0) |
| The last of 140 that join 60 serves | `join-storm.toml`, with a quarter of its load and 10,000 secrets | 6.9 (6.9–7.7) | 5.2 (5.1–7.2) |

No run broke a promise. With all 200 nodes on one machine, the join storms were 93.5 to 100% on time, against 90.5 to 99.9%.

## Against 0.1.0

`kedge-lab bench --seconds 2` (3 nodes, 3 replicas) ran three times on commit fc44db4, alternating with 0.1.0, on a machine
of the same size that ran nothing else. Each build ran its own lab, and neither refused a request.

0.1.0 did not [share a node fairly between apps](../sharing.md), so this shows about what fairness costs at the peak. It includes every other change since, such as ten versions of each secret.
Library derives, library reads and lists peak 12 to 14% lower, and library writes as high.

| Thousands | A second | 0.1.0 | Per CPU-s | 0.1.0 | Change in each |
|---|---|---|---|---|---|
| Derive, HTTP/1.1 | 175 (171–175) | 176 (163–182) | 37 (37–38) | 38 (35–40) | −1%, −3% |
| Derive, library | 4,599 (4,385–4,663) | 5,206 (4,609–6,035) | 1,042 (1,023–1,062) | 1,186 (1,142–1,271) | −12%, −12% |
| Batch, in keys | 17,576 (17,394–18,192) | 16,116 (14,110–16,620) | 2,932 (2,868–3,030) | 3,286 (3,061–3,484) | +9%, −11% |
| Read, HTTP/1.1 | 128 (125–131) | 135 (128–157) | 27 (26–28) | 28 (27–33) | −5%, −5% |
| Read, library | 588 (554–598) | 686 (614–769) | 126 (122–128) | 133 (118–142) | −14%, −6% |
| Write, HTTP/1.1 | 29 (28–30) | 30 (27–31) | 6.0 (5.7–6.0) | 6.3 (5.5–6.5) | −6%, −6% |
| Write, library | 48 (47–48) | 47 (47–48) | 11.2 (10.9–11.5) | 11.8 (11.7–12.0) | +2%, −5% |
| List | 37 (36–39) | 43 (39–43) | 8.8 (8.8–9.3) | 10.6 (9.6–10.7) | −14%, −16% |
| New connection | 12.5 (12.1–12.8) | 11.9 (11.4–12.7) | 1.9 (1.8–1.9) | 1.9 (1.8–2.0) | +6%, +3% |

## Against the first working version

The same command ran three more times on commit fc44db4, alternating with the tag `first-working`. Neither refused a request.

| Thousands | A second | `first-working` | Per CPU-s | `first-working` | Change in each |
|---|---|---|---|---|---|
| Derive, HTTP/1.1 | 157 (156–175) | 162 (157–163) | 34 (33–37) | 28 (27–28) | −3%, +21% |
| Derive, library | 4,479 (4,285–5,004) | 5,407 (5,200–5,478) | 1,013 (981–1,096) | 1,211 (1,148–1,241) | −17%, −16% |
| Batch, in keys | 16,326 (16,278–19,721) | 15,266 (15,250–17,543) | 2,816 (2,774–3,249) | 3,119 (3,023–3,430) | +7%, −10% |
| Read, HTTP/1.1 | 121 (116–128) | 143 (129–147) | 25 (24–27) | 25 (22–25) | −15%, +1% |
| Read, library | 530 (466–586) | 633 (609–675) | 115 (101–133) | 114 (106–117) | −16%, +1% |
| Write, HTTP/1.1 | 28 (28–29) | 29 (26–30) | 5.5 (5.5–5.7) | 5.9 (5.5–6.0) | −5%, −6% |
| Write, library | 44 (44–45) | 44 (43–44) | 10.0 (9.9–10.5) | 12.3 (11.7–12.7) | +1%, −18% |
| List | 35 (32–35) | 40 (40–41) | 8.6 (8.3–8.6) | 8.4 (8.3–8.4) | −12%, +2% |
| New connection | 12.3 (12.1–12.8) | 11.6 (11.5–12.1) | 1.9 (1.8–1.9) | 1.8 (1.8–1.9) | +6%, +4% |
