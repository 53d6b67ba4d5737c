# 250,000 instances on real machines

## The questions
One machine of 32 cores can't carry even a tenth of `quarter-million.toml` beside its own load. At a tenth, on 10 cores, the load ran 6.6 s behind and decided 88% of the late requests.
At a fiftieth the workload runs, but a node then has a fifth of its clients. So these are left for more machines:

1. Does a node of 8 cores carry 8,333 clients where packets cost what they really do, and twice as many while a region is lost? A fifth of the fleet on six nodes answers that, and shows how many machines the load needs.
2. Do the registry and the sequencer carry the whole fleet, with 5,000 logins a second? Only the full size shows that.
3. Is the lab's toll a fair model? That takes `overload/*.toml` on six nodes of 4 cores, and two regions' return under 40,000 clients.
4. Does Harborline fit on six nodes of 4 cores?

[Scale](../docs/evidence/scale.md#250000-instances) has the last figures. Each row here is one run, on other hosts, so none shows a change by itself.

## The target
| Run | On time | Most late requests were |
|---|---|---|
| A fifth, on six nodes, commit 22d4827a | 99.67% | 47,000 when a killed node came back, and 18,000 before their client's first answer |
| Whole, with 250,000 secrets, for 160 s, commit 64818bec | 99.914% | From 12 of the 90 load machines, which had 80% of them |
| Whole, commit df01d9c7 | 99.938% | While us-west was cut off |

**A login took too long.** In the first run a new client's first key took 219, 401 and 338 ms at the median, by region, and a derive has 250. At a thousand new clients a second that alone
holds the fleet to about 99.98%. Harborline has a tenth of them, and no logins, so it had never shown. [One trip to the registry](how-clients-come-in.md) brought it to 114 to 125 ms.

**A node that came back drew its share at once,** 2.5 s after its start. The dials filled the load's machines, not the node's. It now draws them over 30 s, and that fault cost 39 late requests in the last run.

**The hosts decide much.** In the second run they withheld 0.56 cores from a load machine on average, and 1.2 from a node. The worst load machine lost 1.9, and had 27,431 late requests; the median one had about 200.
In the third they withheld 0.29 and 0.75, and the quiet 20 s had 9 late requests of 12 million. I guessed that nodes which called themselves starved set off the second run's 6.4 handshakes for each client.
The code makes no dial for that, and the simulator's clients make 4 to 4.9 without it. The rest was not traced.

**A lost region is what remains.** Its 83,000 clients all go to the nearest other one, whose nodes so get twice their load. Those used only 2.2 to 4.1 of their 8 cores. But the tunnel is one thread, which was up to 95% busy,
and three of the ten machines lost 2 to 4 cores to their hosts. I infer that packets queued there. A client's first key from a region that is cut off also needs about 400 ms, which no capacity mends.
Not tried: sending some of the refugees to the third region, 140 ms away, and sending fewer packets. In the second run, renewals and pings were 39 million requests beside the fleet's 98 million.

**Harborline fits on six nodes, nearly.** It was 99.994% on time, with 250,000 secrets. Of its 627 late derives, 620 came in the 8 s after the fleet had connected.

## Overload
**The toll is not a fair model.** With it, five times the clients get 82 to 136% of the capacity. On real machines:

| Nodes | Clients | Derives on time a second | After the rate fell |
|---|---|---|---|
| Three of 1 core, commit 22d4827a | 3,200, then 8,000 | 9,100, then 7,170 | 77% on time from 2 to 10 s |
| The same with 0.4.0 | The same | 9,050, then 7,190 | 78% |
| The same as the first | 30,000 | 4,370, and only 12 of the last 24,000 clients got in | 16% |
| Three of 4 cores, commit df01d9c7 | 40,000, then 100,000 | 119,800, then none | None |

In the last row the tunnel's thread went from 65% busy to 96%, and stayed there when the rate had fallen to a tenth, while each machine used only 2.3 to 3.1 of its 4 cores. The toll runs on the nodes' own cores,
so there a flood shows as a lack of CPU, by which a node admits callers and sets the pace. Here I infer that it shows only as lost packets, the servers' own too, and that the 50,000 clients which never got in, and so were never told a pace,
keep the tunnel full with their dials. No packets were counted, and 0.4.0 was not run on these machines. [Both were done later](what-fills-the-tunnel.md).

I expected 2.5 times the requests to be harmless, as it had been for 0.3.0, which kept 112% of its peak on six such nodes. It kept 22%. That run offered each node nearly twice as much as 0.3.0's, so it may or may not be a regression.

The return of two regions had nine load machines, which was too few: they ran up to 3 s behind while their clients dialled.
