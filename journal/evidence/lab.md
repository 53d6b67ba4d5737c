# The lab in full: workloads, reports, tolls and many machines

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/lab.md) is the one that is kept up to date.

`kedge-lab` runs the unmodified `kedge` binary behind *hostile hosts*, which interfere with each server's network, disk and clocks. It puts load on the cluster, and checks every answer. It
needs Linux and a C compiler. Its standard workload, which others build on, is called *Harborline*.

```
cargo build --release -p kedge -p kedge-lab
target/release/kedge-lab run testing/workloads/smoke.toml
target/release/kedge-lab bench
```

| Exit code | Meaning |
|---|---|
| 0 | No promise was broken, and every `[expect]` bound was met |
| 1 | A promise was broken, or a server crashed |
| 2 | A bound was missed, a node never served again, or a history could not be decided |
| 3 | The lab could not do its work; `bench` also uses it for a wrong answer |

## Running a workload

`kedge-lab run FILE` makes a cluster with `kedge init` and `kedge platform issue`, loads the secrets, connects the
clients, runs the phases and faults, reads back what was written, and prints a report.

| Option | Effect |
|---|---|
| `--scale F` | Multiplies every rate, and each [abuse](#faults) |
| `--write-scale F` | Multiplies the rates of writes by this instead |
| `--nodes N` | Key nodes at the start; the faults' node counts scale with it |
| `--secrets N`, `--clients N`, `--seed N` | Override the file |
| `--then FILE` | Goes on with another workload's phases and faults, on the same cluster |
| `--seconds S` | Stretches or shrinks the phases and the listed faults' times |
| `--load-processes N` | Threads of load on each machine. Raise it if `send_lag_ms` grows while clients connect again |
| `--load-program FILE` | Another `kedge-lab`, such as an earlier release's, runs the clients |
| `--json` | Prints the report as JSON |
| `--out DIR` | Uses and keeps this new folder |
| `--kedge FILE`, `--server-threads N` | The executable to test, and each server's threads |

The folder holds each server's files and `server.log`, the `records`, `timeline.json`, `report.json`, `apps.csv`, `late.csv` and `waits.csv`.
`apps.csv` counts each app's requests of each kind, and those on time. `late.csv` lists the late requests, or an even sample of 100,000. `waits.csv` has one row for each second and kind of request, for plotting. Waits run from the scheduled send, so where its
`send_lag_ms` is large, the load itself lacked CPU. `late_starting` counts the late requests that a client made before its
first answer. Without `--out`, the folder is temporary, and is
kept only after a broken promise or an error.

| Workload | What it is |
|---|---|
| `smoke.toml` | 30 s on 5 nodes; the sequencer and the registry's leader are killed |
| `harborline.toml` | The standard workload. Its comments define the format |
| `quarter-million.toml`, `quarter-million-killed.toml` | 250,000 instances on 30 nodes, through faults, a region that is cut off or killed, an admin's changes and 5,000 logins a second |
| `quarter-million-limits.toml` | That fleet through a killed and a frozen region, and then up to twice its requests |
| `regions/*.toml` | A hundredth of that fleet behind [tunnels](#a-toll-for-each-packet), through lost regions, a surge and a crowd, and plain clients through the loss of the registry's leader; each fits six cores |
| `every-fault.toml` | Each kind of fault once, in a minute |
| `soak.toml` | An hour of random faults on 15 nodes |
| `tampering.toml` | Four minutes of the same, with `tamper_network` as the only fault |
| `join-storm.toml` | 140 nodes join 60 |
| `most-killed.toml`, `most-silent.toml` | 140 of 200 nodes are killed or paused, are [dropped](../../docs/operate/membership.md), and come back |
| `cold-start.toml`, `cold-logins.toml` | 40,000 clients start in 10 s, with certificates or with tokens |
| `one-at-a-time.toml` | Harborline's load, with one fault at a time |
| `lost-region.toml` | The region of the leader and the sequencer is cut off; it fits one machine |
| `grey/` | [Slow](../../docs/internals/slow-servers.md) leaders, every server slow, a longer way to a majority, and the leader's region lost; they fit one machine |
| `grey/overlapping.toml`, `troubled-rolling.toml` | Library, recipe and simple clients through several grey faults at once, and through a rolling restart with other faults. The second needs 8 cores or more |
| `flash-sale.toml` | Each kind of client, while the load triples and a region's link flaps; it fits one machine |
| `recipe-rolling.toml`, `plain-cut.toml` | Plain clients through a rolling restart with a paused node, and through a long cut; each fits one machine |
| `outages.toml` | The registry is down, every key node restarts, and the leader's region is cut off; it fits one machine |
| `surge.toml` | Harborline's load triples for 20 s |
| `write-flood.toml` | Harborline's load, with writes far past saturation |
| `power-loss.toml` | Every server loses power twice, under heavy writes |
| `sync-cost.toml` | Writes and silence while 20 nodes grow to 200 |
| `write-burst.toml` | Three write rates, below and above what the registry carries |
| `write-waits.toml`, `write-saturation.toml` | Harborline's load with up to 10,000 writes a second; steps up to 70,000 |
| `abuse.toml` | One app overuses each shared thing in turn, and admins revoke in bulk |
| `upgrade.toml` | A cluster on the release that `--kedge` names is upgraded under Harborline's load; then its format is raised, and faults follow |
| `full-joins.toml`, `six-nodes.toml`, `ten-harborlines.toml` | 140 joins with 5 million secrets; Harborline on 6 nodes; ten times its traffic |
| `overload/*.toml` | Two and five times the capacity of six nodes: in requests, in clients, in handshakes |
| `toll/*.toml` | Overloads, and an outage of two regions, on one machine whose servers [pay for each packet](#a-toll-for-each-packet) |
| `shocks/*.toml` | Harborline's load, with one large or odd fault in each: partial and one-way cuts, stalls, old disks, restarts |

Harborline and a shock on one machine:

```
kedge-lab run testing/workloads/harborline.toml --nodes 15 --scale 0.1 --secrets 50000 --clients 4000
kedge-lab run testing/workloads/shocks/partial-cut.toml --nodes 9 --scale 0.02 --write-scale 0.3 --secrets 5000 --clients 300
```

### The report

Every request counts in every figure, and one without an answer has waited 2 s. A late request is *avoidable* unless the promises
allowed no answer when it was made, or within 250 ms of that:

| While | These are unavoidable |
|---|---|
| A majority of the key nodes or of the replicas is stopped or cut off | Reads, writes, and anything from a client without a lease; after 8 s, every derive too |
| No key node runs | All |

A table sorts the late requests: by new and settled clients, by region, and by whether they came before, as, during or after a fault. It says how many of each
came while a [tunnel](#a-toll-for-each-packet) had a queue of 40 ms. Library and plain clients are also reported apart. If over a tenth of the late requests were sent more than a fifth of their deadline behind schedule, the
report says that the load's own lag decided them.

For each fault, until the next one, the report gives the longest pause in writes, the p99 beside its value in the 5 s before the first fault, the late requests of each kind during and after it, and
when each node that it hit first answered a read. Requests *stayed late* from the fault's end until the first gap of 2 s without a late
one. A fault at a restart ends when the processes start.

### More keys

| Key | Meaning |
|---|---|
| `like = "FILE"` | Takes the keys that it leaves out from that workload, and each phase the rates of its first. Faults and bounds are not taken |
| `seed_nodes` | Clients have only that many seeds, the first key nodes |
| `name` in a phase | Its waits are also reported by themselves |
| `registries`, `witnesses = true` | Registry replicas, 5 by default, and three witnesses. A witness stops or is cut off with its region |
| `plain_share` | The share of clients that use HTTP/1.1 or HTTP/2 instead of the library. They are simple: after two failures they try any node, and go home after 5 s |
| `steady_share` | Further plain clients, which instead go to the first node in `Link`, and stay wherever they are answered. Each kind is reported apart |
| `recipe_share`, `proxied_share` | Further plain clients: those that follow [the recipe](../../docs/reference/api.md#when-a-node-is-cut-off), and those behind a real `haproxy` with `deploy/haproxy.cfg` |
| `drop_silent_above = N` | The admins order `node minimum N --drop-silent`. While more than N/2 nodes are up, the silence of the others then excuses no outage |
| `log_in = true` | Library clients [log in](../../docs/use/login.md) with tokens from an issuer of the lab's |
| `lease_derives = false` | Every app has `lease-derives off` |
| `platform_policy = true` | Each app has three roles and some shares, and with `log_in` a mapping of its own |
| `new_identities = true` | A client that reconnects does so as a new instance, with its own certificate or token |
| `get_previous_per_s` in a phase | Reads of the previous value |
| `start_per_s` in a phase | Clients that come to life each second. With it, none is connected beforehand |
| `[random_faults]` with `mean_gap_s`, `max_for_s` and optionally `do = [...]` | Faults drawn from the seed, one after another |

A compare-and-set reads the secret first; its wait runs from that read's answer, and a refused read counts as a refused
write. Random faults hit a minority, except that one kill, restart or power loss in eight takes every node and replica.
A revoked node is replaced by a new one, and damage to a running server's disk is followed by a restart.

### A toll for each packet

On loopback a server drops a packet for nothing. On a virtual machine, each packet costs the server's own cores before it can be dropped, so clients
that send too many can starve it. A workload's `toll` models that. It needs root, `ip` and `/dev/net/tun`.

```toml
toll = { node_us = 20, node_cores = 1, replica_us = 0, replica_cores = 1 }
```

The key nodes then share `node_cores`, the replicas `replica_cores`, and the load gets the rest. Without those numbers, all share the cores. Each server has a *card*: a queue of 2,048 packets each way,
first come, first served. A thread on the server's cores, at a higher priority, spends `node_us` or `replica_us` microseconds on each packet. The toll and the
limit on cores begin with the first phase, 5 s after the clients have connected. There are no proxies, so TCP's own round trip is delayed too, and a partition loses real packets. All faults work but `add`, `clone`, `tamper_network` and `redirect_network`.

With `tunnel = { us = 140, packets = 28000 }` in the toll, each key node has a *tunnel* in place of its card. That is one queue of so many `packets` for both directions, of which each takes `us` microseconds
and none of the node's CPU. It fills while the node's cores have room. `toll/tunnel.toml` grows a fleet behind one. With `clients_only = true`, the servers' own packets go round it. With `from_the_start = true` in the toll, clients connect under it too.

| | Card | Tunnel |
|---|---|---|
| Models | A kernel that takes the node's cores for each packet | A single thread, or a limit on packets, outside the node |
| The node sees | A lack of CPU | Only delay and loss |
| Against real machines | It missed [their collapse](../what-fills-the-tunnel.md) | It has the same collapse, and the same cure. Its goodput is lower, since the servers' own packets take a far larger part of so small a tunnel |

Both carry the real kernel's packets, repeated SYNs included. Neither models a queue for each peer, a cost for each byte, a bottleneck at the clients' machines, or hosts that withhold cores.

The report gains two figures: `max_terms_ended`, and `max_nodes_stopped` for the nodes that stopped serving. `packets.csv` counts each second's packets by kind, and those that a full card lost. `tunnels.csv` has them for each key node, with the longest wait.

### Faults

| `target` | Hits |
|---|---|
| `nodes:N`, `registry:N` | That many key nodes or replicas, drawn from the seed |
| `replica:NUMBER`, `seeds` | That replica; the `seed_nodes` |
| `region:NAME`, `nodes-in:NAME` | A region's key nodes and replicas; its key nodes alone |
| `sequencer`, `registry-leader` | Whichever it is at the time |
| `leader-region`, `leader-region-nodes` | The same as `region` and `nodes-in`, for the region of the registry's leader |
| `all`, `everything` | Every key node; every replica too |

A fault without `for_s` lasts until the phases end. With `nodes_only = true`, a partition cuts only links between key nodes.

| `do` | What happens | With `for_s` |
|---|---|---|
| `kill` | SIGKILL | Starts again |
| `restart`, `power_loss` | SIGKILL and a new start; a power loss also drops unsynced writes | Stays down that long |
| `pause`, `slow` | Stopped, or run a tenth of the time | Resumes |
| `clone` | A second boot from a copy of the disk, on a new host | The clone is killed, and the original restarted |
| `add`, `revoke`, `remove` | New key nodes; `kedge node revoke`; SIGKILL and `kedge node remove` | Not allowed |
| `upgrade` | One after another, SIGTERM and a start on the `kedge` beside the lab. The authorities go with the replicas | Spread over that time. Other faults go on meanwhile |
| `raise_format` | `kedge format raise` | Not allowed |
| `abuse` | An app with a new app's quotas sends the targets what `with` names, on `amount` connections | Stops |
| `partition` | Cut off from all other servers. Clients still reach both sides | Heals |
| `partition_one_way`, `partition_partial` | In one direction (`loses = "sent"` or `"received"`, or as the seed decides); from half of the others | Heals |
| `tamper_network` | Drops, replays and flipped bits, each in 1% of chunks, clients' too | Ends |
| `redirect_network` | Connections reach another server of the same kind | Ends |
| `rollback_disk`, `splice_disk` | All, or half, of the files go back to before the first phase | The disk from just before the fault comes back |
| `wipe_disk`, `corrupt_disk`, `truncate_disk` | Emptied; 16 bits flipped; one file cut short | The same |
| `swap_disk` | Targets exchange disks in pairs; an odd one gets a copy of another server's | The same |
| `rollback_live_disk`, and so on | Each of those six, under the running server instead of at a restart | The same |
| `fill_disk` | Every write fails with `ENOSPC` | Ends |
| `skew_clock` | The wall clock is up to an hour off, either way | Set right |
| `jump_clock` | Every clock jumps ahead by up to an hour | The wall clock is set right |
| `slow_clock`, `freeze_clock` | Every clock runs at a tenth, or stops | They run on; the wall clock is set right |

An abuse is `with` one of `derives`, `batches`, `reads`, `missing_names`, `malformed`, `lists`, `watches`, `writes`, `large_writes`,
`expiries`, `connections`, `silent_connections`, `handshakes`, `slow_readers`, `slow_writers`, `datagrams` (library clients that stay in
their sessions), `signatures` and `key_changes` (of named keys), `rollbacks`, `repeats` (of idempotency keys) and `audit_records`. With `revocations` an admin revokes `amount`
instances a second in 20 orders, and with `bulk_revocation` that many from one file. With `policy_changes` an admin changes a role of every app every 15 s, adds a mapping, and revokes that many. The abuser's answers are counted by status, and are in no figure.

### What is checked

| Check | How |
|---|---|
| Derived keys | Against the lab's own HKDF of the master secret, which it opens with the platform keys |
| Reads, writes, conditions and lists | Linearizable for each secret, unknown outcomes included. A value names its app, key and write, so a stray one is recognised |
| Revocation | The last answer from that node, and the last data that a key node sent to it, come within 10 s. An answer is dated by when it was read, less any time for which the load measured that it could not run, and never before its request. Data is a TLS record that holds over 88 bytes: any write, block or sealed secret, but no single ping or ack |
| Crashes | No server dies of a panic or a signal that the lab did not send |

Each server has its own `127.x.y.z` and its own proxy process, which adds the regions' delays and the network faults.
So waits include a proxy's hop; `bench` has none. Clock and disk faults come from a small preloaded library. A power loss
undoes unsynced writes to files, but not unsynced renames or deletions.

## Benchmarks

`kedge-lab bench` starts 3 nodes and 3 replicas, and drives each operation in closed loops for 5 s, comparing every
answer with the right one. `--only derive,get` picks operations, and `--help` lists the sizes. It prints one figure a
line, such as `derive.per_cpu_s 123456`. `kedge-lab compare` runs Vault, etcd and NATS beside it: see [performance](performance.md).

| Operation | Request |
|---|---|
| `derive`, `get`, `put`, `list` | Through the library; values have 1,000 bytes, and pages 100 names |
| `batch` | 1,000 keys through the library; its rates count keys |
| `hmac` | An HMAC with one of 1,000 [named keys](../../docs/use/keys.md), through the library |
| `derive_plain`, `get_plain`, `put_plain` | HTTP/1.1, one request at a time on each connection |
| `connect` | A full handshake and one plain derive |
| `fleet`, only if named | 6,000 library clients, each on a schedule of 3.33 requests a second in Harborline's mix. It also prints the servers' `cpu_us` for a request, leases included, and what an idle client costs: `idle_files`, `idle_bytes` and `idle_cpu_us_per_s` |

| Figure | Meaning |
|---|---|
| `per_s` | Answers a second |
| `per_cpu_s` | Answers for each CPU-second of all servers, the registry included |
| `server_cores` | The cores that the servers used |
| `p50_ms`, `p99_ms` | Waits |
| `refused` | Requests that got no answer |

`--arrivals 500` instead replaces 500 of that fleet's clients each second, first with certificates (`arrival.`) and then with tokens (`login.`). It prints what a newcomer adds to the servers' `cpu_ms`,
the replicas' part of that, its `handshakes`, and the wait for its first answer.

## On many machines

List the machines, one part a line, and start the same command on each. Lines that a workload doesn't need are left alone.

```
check     us-east host0:7000   # exactly one; it may have no server
load      us-east host1
abuse     us-east host2        # optional; by default the check does it
authority us-east host3:7010   # one in each region
registry  us-east host3:7000
node      us-west host4:7000   # each server also uses the two ports after its own
```
```
kedge-lab play testing/workloads/harborline.toml --hosts hosts.txt --out NEW_FOLDER
```

It takes `run`'s options, and `--me HOST` if the list doesn't use the machine's own name. The `check` machine makes the cluster's files and hands them out.
Each machine then works out the plan from the seed, and starts, loads and strikes only its own part. At the end the check gathers the records, each server's
log and metrics, and each machine's use of cores, threads, packets and disks by second under `machines/`, and prints the report. `testing/lab/where_time_goes.py FOLDER START END` sums up some of those seconds. No machine takes a command from another.
The cluster's keys cross the network in the clear, so use it only for tests.

| | On many machines |
|---|---|
| Delays | The network's own. `round_trip_ms` only says what to expect |
| Partitions | Packets are routed into a dead device, which needs root and `ip`. TCP stalls both ways even when only one is cut |
| Targets that lead | The check looks them up 1 s ahead, and the other machines wait for its answer |
| Not available | `clone`, `swap_disk`, `tamper_network`, `redirect_network`, and the check of what was sent to a revoked node |

Each machine measures its clock against the check's 10 to 20 times a second, and keeps the quickest exchange of every 4 s. Its records and faults are moved to the
check's clock, and each request's interval is widened by what the exchanges around it leave open. That assumes that each direction takes at least 45% of the
stated round trip. The report gives the widest allowance.

To play a fleet that is too large for `run`'s proxies on one machine, as root:

```
testing/lab/regions.py testing/workloads/six-nodes.toml --node-cores 12 --out NEW_FOLDER
```

It gives each region a network namespace, and delays the packets between them. It has no partitions, and can't add nodes.

### A cluster that you run yourself

These steps put the load and the check on servers that something else starts. `hosts.txt` has only `authority`, `registry` and `node` lines.

| Where | Step |
|---|---|
| Once | `kedge-lab layout hosts.txt --out C` |
| Each server, with its folder | `kedge serve node C/node-0/server.toml` (or `registry`, `authority`) |
| Load machine I of N, with all of `C` | `kedge-lab preload FILE --cluster C --records R --share I/N` |
| The same, once all have preloaded | `kedge-lab load FILE --cluster C --records R --share I/N --region REGION --start-at UNIX_TIME` |
| Once, with every machine's `R` | `kedge-lab check FILE R0 R1 ... --node C/node-0 --clock-error-ms 5 --out REPORT` |

Give every load machine the same size options. `C` holds every key of the cluster, so use it only for tests. `--node`
needs that node's `data`, of which the file `secret` is enough; without it, derived keys are compared only with each other. The check must see
every write that the cluster has taken, so pass the records of earlier loads with `--earlier`.

These steps cause no faults. To have yours reported, pass `--timeline FILE`, with times in Unix microseconds and any of
these keys:

```json
{"events": [{"at": 1800000020000000, "what": "kill node-3"}],
 "faults": [{"what": "node-3 down", "from": 1800000020000000, "to": 1800000040000000}],
 "revocations": [{"node": "NODE ID", "acknowledged": 1800000085000000}],
 "majority_down": [{"from": 1800000100000000, "to": 1800000110000000}],
 "windows": [], "joins": [], "recoveries": []}
```

## Writing a fault test

`kedge_lab::cluster::Cluster` gives a test the same cluster, faults and checks. `testing/lab/tests/failover.rs` is a short
example, and `cargo doc -p kedge-lab` has the rest. Build `kedge` first, as `./test` does. Set `KEDGE_LAB_KEEP=1` to keep
a test's logs.

`Cluster::impostor` puts a process in a key node's place that speaks the servers' protocols without keeping their rules.
It shows a false attestation, or with a true one lies in its sealed replies. [Promises](../../docs/evidence/promises.md) lists the fault tests.
