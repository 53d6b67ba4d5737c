# The figures of 0.2.0

As its manual gave them, on one machine. Its runs on many machines are in [scale](../docs/evidence/scale.md).

## Targets

Ratios of the medians below, at commit a45f584.

| Work | Target | Measured | |
|---|---|---|---|
| Derive, HTTP/1.1, per CPU-second | 16 times Vault | 8.9 times | Missed |
| | 90% of the bare server | 77% with 256 connections, 87% with 2,048 | Missed |
| Derive, HTTP/2, per CPU-second | 85% of the bare server | 64% | Missed |
| Derive, library, per CPU-second | Twice the bare HTTP/1.1 server | 19 times | Met |
| Derive, through the agent, per CPU-second | Twice 0.1.0 | 1.15 times | Missed |
| Batch | 1 million keys per CPU-second | 3.5 million | Met |
| Linearizable read, per CPU-second | 10 times etcd | 23 times, and 11 times NATS | Met |
| Write, 5 nodes | 4 times etcd's rate, p99 no worse | 1.4 times, and 1.6 times at saturation, each with about half its p99 | Missed |
| Write, 15 nodes | The same | 1.7 times, with a better p99 | Missed |
| Write, per CPU-second | 3 times NATS | 2.1 times, and 3.0 times at saturation | Missed |
| A lone write | Never slower than etcd's | 1.23 times its median wait | Missed |
| New connections, per CPU-second | 80% of the bare server | 73% | Missed |
| Writes past saturation | 90% of the peak rate | 100% | Met |

**Writes are slower than in 0.1.0** on one machine: by 24% with 384 in flight, 32% at saturation, and 15% on 15 nodes. A block now holds each write's audit record and
history, and apps take turns; how the loss divides among those was not traced. New connections cost 18% more.

## Method

The machine is a 32-core AMD EPYC virtual machine, otherwise idle, on a shared host. Its speed drifts by a fifth or more between runs.
Servers run on 20 cores and the load on 12, over loopback. Loops are closed, and every answer is checked. Each row is
timed for 2 s after 1 s of warming up (`--seconds 2`). A cell is the median of three runs, with their range in brackets. Runs of commit a45f584 and its peers alternated with runs of 0.1.0.

| System | Set-up; all use TLS 1.3 with client certificates |
|---|---|
| Kedge | 3 nodes and 3 replicas for derives; 5 or 15 nodes and 5 replicas for secrets. 2 client threads a node. Authorization, metrics and the audit trail are on |
| Bare | 3 processes of 2 threads: hyper, rustls, JSON and the same HKDF, with no checks |
| Vault | conda-forge's, 3 Raft nodes, transit HMAC. `GOGC=1000`, 4 threads each, the root token, no audit log, all load on the active node |
| etcd 3.5.16 | Debian 13's. Defaults, 4 threads each, TLS between members, gRPC to the members in turn |
| NATS 2.10.27 | Debian 13's. A key-value bucket on all 5 servers' disks, 4 threads each, TLS between them. By its defaults a write is not synced, and a read may be stale |

"Per CPU-s" counts every server process, the registry too. Load is clients × requests in flight on each. `./compare` has more rows than were run for this page.

## Derives

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `http1` | 256 × 1 | Kedge | 205 (190–205) | 44 (41–45) | 2.1 (2.0–2.2) |
| | | 0.1.0 | 182 (175–188) | 39 (37–39) | 2.3 (2.1–2.8) |
| | | Bare | 347 (264–361) | 58 (44–60) | 1.9 (1.9–2.1) |
| | | Vault | 20 (12.2–21) | 5.0 (3.1–5.1) | 53 (42–150) |
| `http1_2k` | 2,048 × 1 | Kedge | 327 (260–360) | 53 (41–58) | 10.4 (10.0–11.0) |
| | | Bare | 370 (293–371) | 62 (49–62) | 11.5 (9.8–12.0) |
| `http2` | 24 × 64 | Kedge | 650 (565–674) | 126 (126–130) | 3.9 (3.8–5.1) |
| | | 0.1.0 | 547 (512–569) | 93 (85–97) | 5.2 (4.6–5.9) |
| | | Bare | 1,145 (951–1,217) | 197 (163–208) | 2.6 (2.5–2.7) |
| `derive`, library | 24 × 64 | Kedge | 5,632 (5,483–5,833) | 1,103 (1,086–1,305) | 0.46 (0.45–0.47) |
| | | 0.1.0 | 5,228 (5,062–5,891) | 1,077 (1,046–1,157) | 0.53 (0.42–0.66) |
| `batch`, in keys | 24 × 2 × 1,000 | Kedge | 21,138 (20,122–21,408) | 3,550 (3,342–3,559) | 9.4 (9.3–10.3) |
| | | 0.1.0 | 14,154 (14,074–14,298) | 3,088 (3,040–3,478) | 7.6 (7.0–7.7) |
| `agent`, its CPU too | 64 × 1 | Kedge | 62 (54–64) | 49 (42–50) | 1.9 (1.6–1.9) |
| | | 0.1.0 | 52 (46–55) | 43 (38–44) | 2.0 (1.9–2.5) |
| `connect` | 256 × 1 | Kedge | 10.9 (9.9–12.4) | 1.6 (1.5–1.9) | 39 (38–40) |
| | | 0.1.0 | 12.1 (12.1–12.8) | 1.9 (1.9–2.0) | 37 (33–43) |
| | | Bare | 12.6 (11.9–15.2) | 2.2 (2.1–2.6) | 41 (40–51) |

## Secrets

Values have 1,000 bytes, and Kedge is reached through the library, unless the row says otherwise.

| Row | Load | System | Thousands a second | Thousands per CPU-s | p99, ms |
|---|---|---|---|---|---|
| `get` | 24 × 64 | Kedge, 5 | 718 (654–734) | 107 (95–108) | 4.4 (3.8–4.5) |
| | | 0.1.0, 5 | 789 (510–869) | 105 (74–113) | 3.6 (3.4–9.3) |
| | | etcd, 5 | 81 (77–84) | 4.7 (4.7–5.1) | 37 (36–39) |
| | | NATS, 5 | 117 (112–119) | 9.4 (9.0–9.4) | 67 (60–68) |
| `put` | 24 × 16 | Kedge, 5 | 39 (39–45) | 7.8 (7.5–8.5) | 15.2 (14.0–16.2) |
| | | 0.1.0, 5 | 52 (34–53) | 9.7 (6.4–9.8) | 24 (14.6–35) |
| | | etcd, 5 | 27 (15.2–29) | 2.1 (1.3–2.2) | 32 (31–111) |
| | | NATS, 5 | 42 (41–43) | 3.7 (3.6–3.8) | 28 (27–30) |
| | | Kedge, 15 | 26 (26–28) | 3.3 (2.9–3.3) | 36 (23–37) |
| | | 0.1.0, 15 | 31 (23–33) | 3.7 (2.4–4.2) | 17.9 (14.9–48) |
| | | etcd, 15 | 15.5 (13.4–16.1) | 0.97 (0.83–1.0) | 50 (47–69) |
| `put_4k` | 64 × 64 | Kedge, 5 | 62 (59–67) | 10.8 (10.1–11.7) | 103 (100–117) |
| | | 0.1.0, 5 | 92 (66–108) | 18.4 (11.8–21) | 70 (62–179) |
| | | etcd, 5 | 38 (29–42) | 2.6 (1.9–2.8) | 192 (177–268) |
| | | NATS, 5 | 40 (39–42) | 3.6 (3.5–3.7) | 117 (111–117) |
| `put_plain`, HTTP/1.1 with `Idempotency-Key` | 256 × 1 | Kedge, 5 | 23 (22–25) | 3.3 (3.3–3.6) | 27 (22–28) |
| `put_flood` | 240 × 256 | Kedge, 5 | 62 (48–68) | 8.6 (7.2–9.1) | 593 (543–693) |

In `put_flood` Kedge refused about 750,000 writes a run, within 150 ms at p99, and the slowest client got a third of the mean. In `put_4k` etcd failed 2 and 181 requests in two of the runs, outside the timed seconds. Nothing else was refused.

## One request at a time

| Request | p50, ms | p99, ms |
|---|---|---|
| Derive, library | 0.12 (0.12–0.12) | 0.21 (0.19–0.24) |
| Derive, through the agent | 0.23 (0.22–0.23) | 0.38 (0.36–0.43) |
| Derive, HTTP/1.1 | 0.45 (0.42–0.48) | 0.74 (0.66–0.80) |
| `kedge derive`, the whole process | 5.3 (4.3–5.9) | 7.7 (6.2–7.8) |
| Read, Kedge, 5 | 0.52 (0.49–0.55) | 0.83 (0.82–0.94) |
| Read, etcd, 5 | 1.0 (0.89–1.3) | 1.5 (1.3–2.0) |
| Write, Kedge, 5 | 2.0 (1.9–2.2) | 2.7 (2.5–3.0) |
| Write, 0.1.0, 5 | 2.0 (2.0–2.4) | 2.8 (2.7–4.5) |
| Write, etcd, 5 | 1.6 (1.5–2.0) | 2.4 (2.2–2.9) |

`python/interfaces.py` times one caller through each interface, on small and large inputs. [The journal](one-caller-through-each-interface.md) has its figures.

## Against the first working version

`kedge-lab bench --seconds 2` (3 nodes, 3 replicas) ran three times on commit 3ed9544, alternating with the tag `first-working`, on a machine
of the same size that ran nothing else.

| Thousands | A second | `first-working` | Per CPU-s | `first-working` |
|---|---|---|---|---|
| Derive, HTTP/1.1 | 181 (178–192) | 159 (158–177) | 40 (38–42) | 28 (27–31) |
| Derive, library | 5,403 (5,115–5,609) | 5,378 (4,990–6,148) | 1,174 (1,157–1,233) | 1,203 (1,110–1,362) |
| Batch, in keys | 19,748 (18,022–20,550) | 14,649 (13,883–16,864) | 3,302 (3,029–3,408) | 3,157 (3,127–3,417) |
| Read, HTTP/1.1 | 135 (123–148) | 146 (135–160) | 29 (26–32) | 25 (24–28) |
| Read, library | 628 (491–678) | 707 (641–712) | 139 (110–146) | 121 (112–123) |
| Write, HTTP/1.1 | 28 (24–30) | 31 (30–31) | 5.7 (5.0–6.2) | 6.1 (6.0–6.2) |
| Write, library | 41 (40–42) | 45 (39–46) | 10.5 (10.5–10.6) | 12.2 (11.3–13.2) |
| List | 40 (36–43) | 37 (36–44) | 10.6 (9.0–11.3) | 8.7 (7.8–9.0) |
| New connection | 12.0 (10.5–12.8) | 12.0 (11.7–12.3) | 1.8 (1.6–1.9) | 1.9 (1.8–1.9) |
