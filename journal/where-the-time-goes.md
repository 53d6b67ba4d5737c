# Where the time goes at full size

## The questions
The rig of [a lost region](a-region-goes.md) is a hundredth of the fleet, and its limit on packets was set from an old run. 32 cores can't carry even a tenth of the fleet beside its load. So these are left for real machines:

1. Do the rig's mends hold with 250,000 clients, when a region is cut off, killed or frozen? The last two have never run at that size.
2. Do a real platform's policy and an admin's changes make anything late?
3. What do the machines do meanwhile: compute, send, sync or wait?
4. What gives way first when the load grows past the target?

Only the target's own size answers them: 30 key nodes of 8 cores and one that joins, and the 90 load machines of 4 that earlier runs needed. Replicas get 4 cores, not 8, since they used 1.5.

## Method
Each row is one run of `kedge-lab play`, on the VMs of [the manual's method](../docs/evidence/scale.md#method), summed up by `testing/lab/where_time_goes.py`. Each machine reads its cores, its threads' time on a core and in the queue for one, its packets and its disk from the kernel every second.
Three figures with strokes are where half of the machines were, 90%, and the last. Counts by machine come from an even sample of the late requests.

This job has no end, so it is timed in two ways: each request against its round trips, and each fault by when each load machine had its last late request. The budget is 1,450 late requests in the 145 million of `quarter-million.toml`.

## The first table
The build was commit a0ce5748's product. The first run was `quarter-million.toml`. The second was `quarter-million-limits.toml`, without the 18 load machines that had lost most to their hosts in the first. Neither broke a promise.

| | Measured | The limit, and how it is counted |
|---|---|---|
| **On time, first run** | 98.90% | 99.999% is the target. What no design can save is a lost region's new clients, about 0.003% |
| **On time, second run** | 99.82%. At twice the target's requests, 99.996% | The same |
| A derive: typical; slowest 1% | 5.7; 43 ms | 2 ms, the least round trip inside a region here |
| A read | 95; 196 ms | 67: a quorum is 65, 65 or 80 ms away, plus the trip to the node |
| A write | 122; 231 ms | About 68: the same, and two syncs |
| A new client's first key | 119; 277 ms | 71: a quorum's round, and three trips at home |
| Loading 5 million secrets, s | 156 / 172 / 173 | Not counted: the lab's closed loop sets it, as it does the next |
| Connecting 250,000 clients, s | 58 / 65 / 72 | |
| A region is killed for 20 s: a machine's last late request, s | 2.5 / 20 / 20, and 20,000 were late | 0 for settled clients, who have 170 ms to notice and 80 to ask abroad |
| It returns | 0 / 16 / 20, and 88,000 | 0: its clients are served abroad |
| A region is frozen for 20 s | 0 / 20 / 20, and 86,000 | 0 |
| A region is cut off for 20 s, and heals | 10 / 23 / 25, and 114,000 | 0 |
| **A key node's 8 cores:** Kedge | 1.3 / 1.6 / 2.4 | 0.5, at the study's 25 µs for each of 20,000 requests a second |
| The machine's tunnel and kernel | About 1.6, of which the tunnel's one thread has 0.67 / 0.75 / 0.80 | |
| Withheld by the host | 0.8 / 2.7 / 3.9 | |
| Waiting for the disk | 0.09 / 0.11 / 0.12 | |
| Idle, waiting for requests and for quorums | 4.0 / 4.6 / 5.7 | |
| Its packets a second | 60,000 / 72,000 / 74,000 | 40,000: two for a request. The tunnel carries about 130,000 |
| **A replica's 4 cores:** Kedge; tunnel and kernel; withheld; disk; idle | 0.5; 0.9; 0.2; 0.04; 2.1 | |
| **A load machine's 4:** the load; tunnel and kernel; withheld; idle | 0.9; 0.8; 0.3 / 1.3 / 2.3; 1.9 | |

The waits are those of the second run's last 20 s. The cores are those of the first run's first 130 s.

### Why the last were last
| Cause | Evidence |
|---|---|
| **A slower machine: the load's own** | In the first 130 s, 10 load machines lost a core or more to their hosts, and had 660,000 late requests. The 65 that lost under half a core had 1,100. In the second run one such machine had 69,000 of the 88,000 after the return, and another 74,000 of the frozen region's 86,000 |
| **More work: one replica's logins** | At 5,000 logins a second, Europe's only replica had a third of them. Its host took 2 of its 4 cores for 12 s. Then copies of the pleas doubled its work, and it stayed behind to the end: it shed 63,798, and about 290,000 requests were late. The other four had over a core idle each |
| **A fault: its first 2 s** | About 6,500 of settled clients' derives were late when a region was killed, and 13,000 when one froze, on all its machines alike. That is 5 to 10 times what the rig has. The rig has no jitter, and here the slowest 1% of trips at home take 45 ms |
| **More work: refugees** | All went to the nearest region, whose nodes rose from 65,000 to 115,000 packets a second. One of those answered two thirds of the late derives of settled clients, which stayed with it |
| **More work: going home** | When the killed region returned, its 83,000 clients dialled within 6 s, and about 8,500 requests were late on sound machines |

So the servers mostly wait, and they carry twice the target. What is late is the tail: slow machines, and work that gathers at one. Needless work makes it worse: a client made 6.9 handshakes and was given 1.75 certificates, and 140 million requests came with 38 million renewals and 8 million pings.

## The next questions
Since then sessions and logins open in datagrams, a login goes to the replica that has time, and clients hedge and go home otherwise. The rig had a tenth of the real late requests at a fault's start, so it can't say what those gain.
That takes the same machines again, for one run with the region cut off and one with it killed. Load machines whose hosts withhold most in a short trial beforehand are left out.

That run was worse, on worse hosts. So one more question replaces the second run: is it the hosts or the build? Both builds play `quarter-million-killed.toml` in turn on these machines, in half the time and with 250,000 secrets.

## The second table
The build was commit b9609f17, on other machines. The first run was `quarter-million.toml`, without the 15 load machines that did worst in a trial of 20 s. The second was the shortened `quarter-million-killed.toml`, with all 90. Neither broke a promise.

| | Cut off | Killed | The first table's first run |
|---|---|---|---|
| **On time** | 95.9% | 89.8% | 98.9% |
| Late requests that the load itself sent late | 83% | 74% | 63% |
| A quiet derive: typical; slowest 1%, ms | 13; 500 | 13; 1,245 | 8; 326 |
| A quiet read | 112; 650 | 115; 1,325 | 100; 454 |
| Connecting the clients, s | 146 / 149 / 153 | 75 / 78 / 103 | 58 / 65 / 72 |
| The most clients that the lab let log in at once | 28,800 | 23,040 | 23,040 |
| Cores withheld from a key node, of 8 | 1.2 / 3.2 / 4.8 | 1.7 / 3.8 / 5.4 | 0.8 / 2.7 / 3.9 |
| From a replica, of 4 | 1.3 / 2.1 | 0.9 / 1.9 | 0.2 / 0.5 |
| From a load machine, of 4 | 0.5 / 1.2 / 2.0 | 0.7 / 1.9 / 2.5 | 0.3 / 1.3 / 2.3 |
| A key node's client threads, cores | 1.4 / 1.9 / 2.1 | 1.4 / 1.8 / 2.2 | 1.0 / 1.2 / 1.7 |
| Its tunnel's thread; disk; idle | 0.67; 0.10; 3.1 | 0.66 | 0.67; 0.09; 4.0 |
| Handshakes for each client | 8.3 | | 6.9 |
| Certificates for each | 2.5 | | 1.75 |

The limits are as in the first table. Cores are from before the region's loss.

**Why the last were last.** In the killed run, the 21 load machines that lost a core or more had 5.4 million of the 7.4 million late requests, and one fell 19 s behind. But the 15 that lost under a quarter still had 246,000.
In the other, 70% of the late requests came in the last minute, at 5,000 logins a second, and there the load machines of every kind fell behind.

**Whether the build was worse was not known.** [Its logins were](the-rig-at-0.7.0.md). The hosts withheld more, but the client threads also ran 40% longer for the same requests, and a client made more handshakes. Sending logins to another replica did not end the shedding: 131,000 were shed.
The first build's run on these machines had not reported after five and a half minutes, and I gave them back without looking. So the one comparison that would have told was lost.

## What stands in the way
- **These hosts can't show 99.999%.** The budget is 1,450 requests, and one load machine that loses two cores has 300,000 to 800,000. Where a machine kept its cores and no region was lost, the first run had 1,100 late of 57 million, or 99.998%.
- **A new client costs too much,** at both ends: seven or eight handshakes, where one would give its first key. [The opening](opening-in-datagrams.md) made each cheaper, and none needless.
- **A crowd that logs in at once** is given up to two and a half certificates a client, and took over two minutes to get in.

The next step is both builds in turn at a fifth of the size, before any more is built on this one.

## The question before the release
Both builds were then run in turn on six cores, and the later one was worse, in logins alone: a client that lagged took that for a lost region, and replicas past their capacity signed for clients that had given up. Both are mended.
What is left takes the full size: do 250,000 clients, with 5,000 logins a second, now stay on time when a region is cut off or killed? The replicas' overload appeared only there, and one machine can't carry a tenth of that fleet. So the same machines play each workload once, and are given back.

## The third table
The build was commit 7311b48b, on new machines of the same sizes. None was left out, and both workloads ran whole. Neither broke a promise. Each has 145 million requests.

| | Cut off | Killed | The second table's cut | The limit |
|---|---|---|---|---|
| **On time** | 98.98% | 97.90% | 95.9% | About 99.997% |
| Late requests | 1,476,000 | 3,040,000 | | 1,450 is the target |
| Of those, the load itself sent late | 85% | 90% | 83% | |
| A quiet derive: typical; slowest 1%, ms | 10; 212 | 10; 204 | 13; 500 | 2 |
| A quiet read | 107; 439 | 103; 368 | 112; 650 | 67 |
| Connecting the clients, s | 24 / 28 / 31 | 23 / 26 / 37 | 146 / 149 / 153 | |
| Logins that the replicas shed | 0 | 0 | 131,000 | 0 |
| Cores withheld from a key node, of 8 | 1.0 / 3.1 / 5.1 | 1.0 / 3.2 / 5.3 | 1.2 / 3.2 / 4.8 | |
| From a load machine, of 4 | 0.4 / 1.4 / 2.4 | 0.4 / 1.4 / 2.6 | 0.5 / 1.2 / 2.0 | |
| A key node's client threads, cores | 1.2 / 1.7 / 1.8 | 1.2 / 1.7 / 2.0 | 1.4 / 1.9 / 2.1 | 0.5 |
| Its tunnel's thread | 0.66 | 0.66 | 0.67 | |

Cores are of the first minute. The servers that were killed forgot their counts, so the shed logins are of the processes that ran at the end.

**The logins' mends held,** on hosts about as starved as the second table's. Connecting takes a fifth of the time, and the last minute's 5,000 logins a second leave 2% of derives late, not 13%.

**Why the last were last** is the hosts again. The 14 and 15 load machines that lost a core or more had 73% and 69% of the late requests. In the killed run one machine, which lost 2.6 cores, had a million.
But the machines that lost under a quarter of a core still had 42,000 and 315,000. One of them had 292,000 in the killed run, and that is not traced. Nor is it known why that run stayed at 10,000 to 30,000 late requests a second from the region's loss to its end. The killed region's nodes served 4.6 to 9.6 s after their start.

So what the load did not send late is still 220,000 and 310,000 requests, 150 to 200 times the budget. Starved key nodes and Kedge's own share of that can't be told apart here. That takes machines with cores of their own.

The machines were held for 29 minutes, or 310 core-hours. About 85 of those were wasted: I packed the machines' raw records by mistake, and the cluster stood idle for eight minutes.

## The questions for 0.8.0
1. With the load's own stalls set apart, what share is on time at 250,000 clients, in 0.7.0 and in the mended build, on the same machines?
2. Witnesses have never run on separate machines. With them, how long do writes pause when a second region restarts while the first is down, with 5 million secrets on each disk?
3. What does `lease-derives off` for every app cost in the main job?

One machine carries a twentieth of that fleet. The scripts are first proved at a fifth of the size, which also shows whether this round's fixes have made a crowd's service worse.

### Setting the load's stalls apart
Each load process has a task that should run every 10 ms, behind its clients' own work, and notes when it ran over 10 ms late. A request is *touched* if such stalls took over a fifth of the time that it was allowed, or if it was sent that late.
The window is the allowed time, and not the time that the request took. Otherwise a request that the cluster held for long would be likelier to meet a stall, and be excused by it.

The headline counts every request. The share among the untouched can err both ways. It misses a stall of the machine's tunnel, and counts a starved key node against Kedge. But it leaves out any lateness that the library's own work caused by stalling the load, which is likeliest just after a fault.

A reviewer objected that a stall of 51 ms sets apart even a derive that was never answered, and proposed to excuse a late request only for as long as its stall. I kept the rule, since it picks requests without looking at their outcome, and drops those on time with the late ones. The stricter count was not made. So the true share lies between the two figures, and only the headline is held against the target.

### The fifth of the size
Nine nodes, 50,000 clients and 18 load machines played the killed workload in 120 s. 24be47ac had 99.987% on time, and 99.995% of the untouched. 258fb042 had 99.48% and 99.989%, but one load machine had lost half its cores by then, and had 99% of the late requests. So the fixes had made nothing plainly worse.

Profiles there gave two things. Looking up the machines' names took 17% of a load machine during a fault, so the next runs used addresses. And a search of the changed mappings was the top function of every client thread, which [led to a fix](what-the-fixes-since-0.7.0-cost.md).

## The fourth table
258fb042, with the lab's new measure, and 9806368c ran on the same machines, once each, the later build first. Each had its own library in the load. The cluster had witnesses, 30 key nodes of 8 cores and one that joins, and 5 replicas of 4.
There were 114 load machines of 4 cores, with three processes each. Of 181 machines, the 27 that lost most to their hosts in a trial of 12 s were left out: 18 for the load, 6 key nodes and 3 replicas. The hosts were also better than for the third table, so compare only within this one. The MTU was 60,000.

Each run was `quarter-million-killed.toml`, and then `quarter-million-second-region.toml` on the same cluster. None broke a promise.

| The main job: 240 s, 145 million requests | 258fb042 | 9806368c | The limit, and how it is counted |
|---|---|---|---|
| **On time, of all** | 99.966% | **99.989%** | 99.999% is the target: 1,450 late |
| Late | 48,803 | 15,544 | |
| Touched by a stall of the load: requests; late ones | 654,720; 33,305 | 369,906; 12,337 | |
| **On time, of the untouched** | 99.9893% | **99.9978%** | |
| Untouched and late: until the region's loss, with every other fault | 3,879 | 494 | 0 |
| The loss's first 2 s, and the second before | 2,149 | 520 | 0 for settled clients |
| The rest of its 20 s | 6,775 | 1,071 | A few new clients' |
| The 10 s after its return | 771 | 971 | 0 |
| The last 80 s, 60 of them with 5,000 logins a second | 1,924 | 151 | 0 |
| A quiet derive: typical; slowest 1%, ms | 7.2; 89 | 5.9; 50 | 2, the least round trip |
| A quiet read | 90; 196 | 91; 163 | 67 |
| A quiet write | 127; 264 | 126; 251 | About 68, and a trip to a witness |
| A new client's first key | 114; 224 | 111; 195 | 71 |
| The slowest 1% of reads while the region is down, ms | 769 | 413 | About 150 after noticing |
| Of writes, while the killed sequencer is down | 1,184 | 475 | About 200 |
| The longest pause in writes, s | 1.05 | 0.27 | Not like for like: only the earlier build lost a term when two nodes were paused |

| Half of the machines; 90%; the last | 258fb042 | 9806368c |
|---|---|---|
| Loading 5 million secrets, s | 162; 169; 170 | 162; 168; 169 |
| Connecting 250,000 clients, s | 114; 117; 121 | 19; 20; 21 |
| A key node's 8 cores: in programs | 1.09; 1.31; 1.46 | 0.94; 1.13; 1.32 |
| In the kernel, with the tunnel's packets | 1.90; 2.05; 2.19 | 1.82; 2.00; 2.17 |
| Waiting for the disk | 0.10; 0.12; 0.16 | 0.09; 0.12; 0.13 |
| Withheld by the host | 0.76; 1.42; 1.98 | 0.70; 1.27; 2.11 |
| Idle, waiting for requests and quorums | 3.84; 4.43; 6.23 | 4.24; 4.77; 6.76 |
| Its client threads, in cores. The limit is 0.5 | 1.07; 1.25; 1.29 | 0.88; 1.04; 1.17 |
| Its packets a second, in and out. The limit is 40,000 | 60,000; 69,000; 70,000 | 57,000; 70,000; 73,000 |
| A replica's 4 cores: in programs; kernel; idle, at the median | 0.50; 1.14; 1.93 | 0.54; 1.14; 1.92 |
| A load machine's 4: withheld | 0.30; 0.75; 1.56 | 0.23; 0.57; 1.22 |
| Seconds for which one of its processes stalled, in the whole run | 0.8; 7.4; 15.7 | 0.6; 3.5; 12.4 |

**Why the last were last.** The servers still mostly wait. The load's stalls touched a quarter of a percent of the requests, and 79% of the late ones. In a sample of those, three of the 114 load machines had over 60%, and half had none. So the load still decides the headline, though it has a quarter more machines, picked hosts and no look-ups. Its machines were half idle: what stalls it is a core that the host takes away for a moment.

Of the 3,207 others, four fifths came in the 30 s from the region's loss. That is the only stretch that misses 99.999% among the untouched. Its return is no better than before, and is not traced. Nor is it known why the earlier build took six times as long to connect.

### A second region restarts
us-west is killed, and 15 s later us-east for 1 s, each with its replicas and its witness.

| | 258fb042 | 9806368c | The limit |
|---|---|---|---|
| Late of 14.5 million, with one region down: all; untouched | 14,100; 2,259 | 788; 580 | |
| Late of 21.7 million, from the second's loss | 2.78 million | **3.32 million** | About 300,000: the reads, writes and logins of 3 s |
| Of those, touched by a stall of the load | 4% | 2% | |
| The pause in writes, with the second of downtime, s | 4.6 | **5.5** | About 3.5: 1, and 8 trips of 80 ms, and 1.6 to open a store |
| Its nodes served after their start: the first; the last, s | 2.6; 2.8 | 2.5; 3.0 | |
| Seconds with under 99% on time | 11 | 12 | |

So witnesses work on separate machines: the replicas had a quorum 1.2 s after their start, and nothing waited for the lost region. **But this is no better than 0.7.0, and in this one pair of runs it is worse.**

The roll call is no longer what is late. For 3 s, ten nodes get the whole fleet, and their machines' tunnels can't carry it. Their one thread was 94% busy, and each dropped about 9,000 packets a second. The clients sent 12,500 packets a second from each load machine, where they send 6,800 at rest.
In the worst second 1% of the derives were on time, although derives need no majority. At a calm fleet's 2.9 packets a request, the 160,000 a second that each node did carry would have served nine tenths. The restarted nodes' handshakes then share the same full queues. This is the [known collapse behind a deep queue](noise-and-queues.md#what-is-left), and nothing was tried against it here.

Three changes to the restart landed after this build, and were not run at this size.

### Without leases
9806368c played the main job again with `lease-derives off` for every app, and a million secrets.

| | With leases | Without |
|---|---|---|
| On time: all; the untouched | 99.989%; 99.9978% | 99.695%; 99.850% |
| Untouched and late: before the region's loss; its first 2 s; later | 494; 520; 2,193 | 44,311; 121,764; 49,714 |
| A derive: typical; slowest 1%, ms | 6; 50 to 111 | 93; 190 |
| A new client's first key, typical | 111 | 198 |
| A key node's client threads, in cores; its packets a second | 0.88; 57,000 | 1.18; 62,000 |

It makes 67 times as many untouched requests late, [as its floor foretold](pricing-derives-without-leases.md). Even at rest 0.07% are, since a derive has 160 ms of room for jitter where it had 245. So leases stay the default.

### What stands in the way now
| What | The measurement |
|---|---|
| Hosts that take cores away | 79% of the late requests were touched by a stall of the load. Only machines with cores of their own can show 99.999% of all |
| The 30 s from a region's loss | 2,562 untouched late requests, where the whole run may have 1,450 |
| One region can't carry the fleet's packets here, and then wastes what it can carry | 3.3 million late, against about 300,000 |

Both clusters together cost 452 core-hours.
