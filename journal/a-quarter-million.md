# 250,000 instances on real machines

## The questions
One machine of 32 cores can't carry even a tenth of `quarter-million.toml` beside its own load. At a tenth, on 10 cores, the load ran 6.6 s behind and decided 88% of the late requests.
At a fiftieth the workload runs, but a node then has a fifth of its clients. So these are left for more machines:

1. Does a node of 8 cores carry 8,333 clients where packets cost what they really do, and twice as many while a region is lost? A fifth of the fleet on six nodes answers that, and shows how many machines the load needs.
2. Do the registry and the sequencer carry the whole fleet, with 5,000 logins a second? Only the full size shows that.
3. Is the lab's toll a fair model? That takes `overload/*.toml` on six nodes of 4 cores, and two regions' return under 40,000 clients.
4. Does Harborline fit on six nodes of 4 cores?
