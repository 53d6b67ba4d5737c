# Measuring the shocks

Three rounds on separate machines while 0.2.0 was built, and what each one found. [Scale](../docs/evidence/scale.md) has the method and the last round. Each cell is one run, on a new set of VMs
for each round, so a column shows the hosts as well as the code. No run broke a promise, and no stale read showed with measured clocks.

| | 0.1.0 | First: ec74afb, f5a205e | Second: 9a6af5c | Third: d93a24d, 7f6f997 |
|---|---|---|---|---|
| A region returns: its last node serves | 87 s | 81 s | 4.9 s | 5.2 s |
| One node rolled back; one wiped | 14 to 18 s; 46 to 49 s | 15 s; 48 s | 3.0 s; 26 s | 3.0 s; 36 s |
| 34 rolled back: writes pause | 56 s | Over 42 s | 4.5 s | 7.0 s |
| Everything restarts: derives late until | 9 s | 10.8 s | 4.2 s | 5.2 s |
| Partial cut: writes pause; late requests | All of the cut | 1.33 s; 1,564 | 1.30 s; 421 | 1.31 s; 62 |
| Leader's region cut: late derives; late writes | 6,097; about 700 | 9,012; 668 | 26; 170 | 627; 290 |
| Stalls of 3 and 10 s: derives late for | 1.1; 3.3 s | 2.0; 2.9 s | 0.49; 0.78 s | 1.5; 0.72 s |
| A frozen region: late derives in it; after it | 27,700 after | 4,770; 1,578 | 1,110; 1 | 360; 2 |
| The registry returns: derives late for | 2.4 s | 5.2 s | 1.6 s | 1.6 s |
| Write p50 from us-east, us-west, eu-west, ms | 94, 162, 175 | 77, 77, 92 | 78, 78, 93 | 83, 83, 96 |
| Writes answered a second, of 35,000, 50,000 and 70,000 offered | 21,000 | 16,500, 20,300, 24,000 | 32,800, 30,700, 45,100 | 22,500, 25,700, 22,300 |
| 140 joins: median and last | 80 s | | 33, 55 s | 40, 69 s |
| Abuse: the others' late requests, of 29 million | | 587 | | 1 |
| Ten Harborlines with 300,000 clients: on time | | 97.3% (e2287d9) | | 1.4% |
| Upgrade, raise and seven faults: late requests | | 15,407 | | 48, with 140 joins |

The short shocks had 250,000 secrets in the first two rounds, and 5 million in the third.

## The hosts are a large part
The second round had a write p99 of 104 ms at 3,500 a second, and answered all of 20,000 a second. The third had 125 ms, and refused some of 10,000. Under the same quiet load the median node's machine used 0.97 cores in the second round, and 1.35 in the third. The load machines rose alike, from about 1.2 to 1.6, so I put most of it down to slower or busier hosts. I did not run the second
round's build on the third's machines, so a regression between them is not ruled out. Saturation shows it most: the sequencer's machine sits at 2.0 to 2.3 of its 3 cores in every round, and about half of that is tunnels.

## The load was the first bottleneck
In the first round each load thread had 1,333 clients. When all of them dialled again, their handshakes took the thread over a second, and requests that were sent late counted against the cluster: up to 1.6 s of the
2.0 s after a stall. Real clients have a processor each. With three threads on four cores the lag fell to 0.6 s at worst, which is still in the third round's 1.5 s. The same storms were also the library's to shrink, and it did.

The quiet p99 was first taken from all the time before the first fault. A load's first ten seconds are slow, so derives seemed to get *faster* under abuse, 11 ms against 27. It now comes from the last 5 s.

## What only real machines showed
- After a cut healed, about 300 writes were refused. The sequencer was moved back to the leader's region 1.4 s later, to a node whose TCP connections were still backing off. The proxy has no back-off. The third round had none.
- With 34 nodes gone, clients settled in the farthest region and stayed there, though nine nodes served in their own.
- Past the limit on connections, a cluster collapses. Six nodes can hold 99,000 with 20,000 files each, and 40,000 clients want three each. A full node shakes hands and then closes, so clients dial for ever: one node made
  222,000 handshakes, and 10.6% of requests were on time. With 20,000 clients and the same rates it was fine.
  "Keep a crowded node's last connections for requests that wait" cut that node's refused connections from 182,000 to 26,000, but on new VMs only 4.1% were on time. Failed handshakes rose from 48,000 to 104,000, and the machines' cores
  were full from the first second. So the limit is not the whole cause: once nodes are short of CPU, the clients' dialling seems to keep them so. This is open.
- Ten Harborlines were 97.3% on time in the first round, where the load machines ran up to 9 s late and so spared the cluster their retries. In the third, with three load threads a machine and slower hosts, 1.4% were. Nodes were full in both, but
  one node's failed and shed handshakes went from 111 to 47,500. I take it for the same collapse, and did not get to confirm that.

## Wrong turns
- I read a sequencer's protocol thread as 76% busy from `top -H`, whose first row for a process was the sum of its threads.
- A plain copy to 141 machines, as the floor for the joins, was no floor. The fastest took 22 s and about a quarter 30 s or less, but nearly half had not finished in 97 s, long after Kedge's last joiner would have. Each read one source from end to end, and I suspect cold disks. So
  the ratio is given against the fastest quarter, which errs against Kedge.
- Three alternating runs against 0.1.0, on one quiet machine, caught a change that cut one app's saturated writes from 98,000 a second to 36,000, within half an hour of its landing. No test had noticed: it was the pacing of floods, which took a lone app for one.
