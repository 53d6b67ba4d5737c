# The figures midway to 0.3.0

What the manual gave at commit 36cd285. [Performance](../docs/evidence/performance.md) has today's, by the same method. The peers were
Debian 12's, etcd 3.4.23 and NATS 2.9.10. Cells are medians of three runs, in thousands: a second / per CPU-second.

| Row | 36cd285 | 0.2.0 | Others |
|---|---|---|---|
| `http1` | 182 / 40 | 195 / 42 | Bare 328 / 55, Vault 20 / 5.0 |
| `http2` | 624 / 124 | 611 / 117 | Bare 1,010 / 173 |
| `derive` | 5,040 / 1,022 | 5,114 / 1,008 | |
| `batch` | 18,056 / 2,994 | 19,607 / 3,344 | |
| `agent` | 76 / 57 | 58 / 44 | |
| `connect` | 10.4 / 1.6 | 10.3 / 1.5 | Bare 12.0 / 2.1 |
| `hmac` | 1,016 / 166 | | |
| `fleet` | 20 / 10.2 | | |
| `get` | 627 / 95 | 698 / 103 | etcd 46 / 3.1, NATS 141 / 9.7 |
| `put` | 43 / 7.6 | 44 / 8.4 | etcd 26 / 2.0, NATS 18.7 / 2.1 |
| `put_4k` | 96 / 13.4 | 78 / 15.9 | etcd 37 / 2.4, NATS 18.3 / 2.1 |
| `put`, 15 nodes | 28 / 3.0, p99 54 ms | 29 / 3.2, p99 20 ms | |
| A lone write's median wait | 2.0 ms | 2.1 ms | etcd 1.6 ms |

A write then cost 11% more CPU than in 0.2.0, and 19% more at saturation. The benchmark rewrites each name for ever, so every secret had ten versions
where it had had two, and blocks were handed between more threads. In a series of its own, a write made 11.1 thousand per CPU-second against 14.3 at `first-working`.

## What the next series showed
- **Old peers had flattered us.** NATS 2.10 made 38 thousand writes a second where 2.9 had made 19, and etcd 3.5 made 71 thousand reads where 3.4 had made 46.
  So writes per CPU-second went from 3.6 times NATS to 2.7, and reads from 31 times etcd to 22.
- **Some ratios rose because the other side fell.** Plain HTTP/1.1 went from 73% of the bare server to 84%, though Kedge stayed at 8 times Vault: the bare server made 45 thousand per CPU-second, not 55.
  At saturation 0.2.0, the same build, wrote 69 thousand a second and not 78, and etcd 32 and not 37. The host kept the cores waiting in those runs. Against 37, the 4.5 times etcd would be 3.9, and a miss.
- **The slow tail on 15 nodes is in both series,** and has not been traced.
