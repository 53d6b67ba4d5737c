# The comparison, before and at the release

## Problem
The same build measures up to a third faster or slower from one series to the next on these shared hosts, and the peers don't move with
it. So a ratio near its target can be reported either way. The manual gives the last full comparison, whatever it says. This
keeps the one before, and the series that were taken while tuning, so that the spread can be seen.

| Ratio | Commit 5e1070c | While tuning | The release |
|---|---|---|---|
| Plain derives over Vault, per CPU-second | 6.8 | | 7.6 |
| Over the bare server, 256 connections | 63% | 73%, 76%, 85% | 62% |
| The same, 2,048 | 72% | 76%, 77%, 80% | 72% |
| Reads over etcd, per CPU-second | 31 | | 34 |
| Writes over etcd, 5 nodes | 1.74 | 1.70 | 1.94 |
| The same at saturation | 1.8 | 2.3 | 1.94 |
| 15 nodes | 2.03 | 2.3 | 2.24 |
| Handshakes over the bare server | 105% | | 82% |
| Past saturation: plain derives | 85% | 92% | 101% |
| Library derives | 89% | 125 to 148% | 71% |
| Writes | 71% | 85% | 105% |

The first column's load [ran its lanes differently](the-benchmark-had-changed.md). The writes' 105% owes as much to a low peak (67 thousand
a second, against 88 while tuning) as to the flood.

## What I take from it
Only alternating runs of two builds show a gain. Against `first-working` those give plain derives 29% more per CPU-second, reads 11 to 14%,
and writes 5% more a second for 8% more CPU each. Library derives cost the same, and their rate is 6% lower. Handshakes did not move there,
so I read their fall from 105% as the bare server's good day.

`kedge derive` took 11 ms, against 5.4 in the first column's run. That looked like a regression, but a build from before the changes
also took 11 ms, alternating with the release's. Why both were slower is not known.
