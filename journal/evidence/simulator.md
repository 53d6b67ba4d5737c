# The simulator in full: its faults, invariants and runs

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/simulator.md) is the one that is kept up to date.

`kedge-sim` runs the production key node, registry, store and client library on one thread, with a simulated network, disks and clocks.
A seed fixes the cluster, the load and the faults, so a failure replays exactly. Every message between servers passes
through its wire encoding. The [architecture](architecture-in-detail.md#words) defines the terms here, and P1 to P7 are Kedge's [promises](../../docs/evidence/promises.md).

```sh
cargo test -p kedge-sim                            # 300 seeds, the regressions, and the checks of scale
alias sim='cargo run -q --profile sim -p kedge-sim --'
sim seeds 10000 --threads 12                       # names each seed that fails; about 0.1 CPU-seconds a seed
sim replay 2724                                    # its trace; --trace debug adds requests, --trace trace every message
sim --rollbacks seeds 1000                         # rounds of disasters in which any disks go back; also with replay
sim --lasting seeds 1000                           # faults that are never undone, and rolling replacements; also with replay
sim scale 200                                      # traffic when idle, writing and stalled
sim join 60 140 --secrets 50000                    # a storm of joins
sim ramp 60 3500,10000,20000,50000                 # waits at these rates of writes, over connections that start cold
sim catch-up region --nodes 30 --missed 90000      # or rollback, majority, wipe
```

In a trace, `n7.2` is the second boot of key node 7, `r0.1` the first of replica 0, and `*` the world. In a view, a
joiner is in brackets. A seed's run changes with any change to the protocol, so keep a bug as a script in
`testing/sim/src/regressions.rs`.

## One run

1. One, three or five replicas and one to seven key nodes boot at once, in one to three regions, and one run in four at
   format 6. Six clients derive, read, list, watch, put and delete through the node's gate, with lifetimes and late retries.
   Three are plain, and three hold leases. In half of the runs one of those is the real library, on a paused Tokio runtime.
2. Faults strike for 3 to 12 s, in one run in five from before genesis. They aim at the sequencer or the leader half the time.
   In one run in four, the admins let [silent members be dropped](../../docs/operate/membership.md). Its faults last three times as long, and twice strike about half of the nodes at once.
3. The faults stop. Within 40 s every node must serve, take a write and answer a list.
4. About one run in four then has losses in sequence: replicas stay away until they are [off duty](registry-in-detail.md#slots-on-duty), and others then restart, or go on with those that return and later go back.
   About one in three has a disaster, and about as many a mistake. It must come back from each in the same way.
5. The load stops, and the cluster must go quiet.

There are three admins, of whom two must sign.

| Kind | Faults |
|---|---|
| Network | Loss, duplication, reordering; whole, partial and one-way partitions, which drop messages or deliver them late |
| Process | Kill, power loss in the middle of a disk job, blackout of a region or of all, pause, planned stop, a clone on a copied disk |
| Disk | Rollback, wipe, corruption, swap and splice, also under a running key node; full; slow |
| Clock | Skewed, jumped either way, fast, slow, frozen; all skewed together, by up to 40 days |
| Membership | Joins, leaving, removal; revocation of nodes, releases and clients; a holder that seals a wrong secret; raising the format |
| Disaster | Every key node rolled back, until one disk returns. Every replica rolled back or wiped, then `recover`. A needless `recover`. All but `min_nodes` lost, then `remove`. A broken enclave revoked while it and an accomplice are frozen and cut off. A power cut under writes, with stores that take up to 25 s to open, narrow links, or a sequencer that reaches no peer |
| Mistake | One admin revokes nodes, their issuer, their release, an app or its CA, and tries all that takes two; the threshold restores them. A destruction is hurried by the hosts and called off, and another goes through. A faked outage of up to 400 days, then `time set`. The registry restored from `init`'s copy, with new nodes. `recover --dead`. A real loss, then `recover --accept-loss`. Another cluster's data folder |

Outside a disaster, disks are harmed and nodes taken away only while the unharmed members outnumber them, and only a
minority of the registry is rolled back or cloned. Where members are dropped, the harmed must also be fewer than half of the floor.

## Invariants

| Promise | Function | Holds if |
|---|---|---|
| P1 | `p1_same_key` | An app and path always give the same bytes |
| P2 | `p2_one_chain` | All nodes apply one chain of blocks, across recoveries too |
| | `p2_linearizable` | Each answer fits that chain, at or after all that any client had seen when the request began |
| | `p2_at_most_once`, `p2_failed_writes_change_nothing` | A retried write applies once, and a refused one never |
| | `p2_answers_have_an_order` | Each secret's answers are linearizable by themselves, by the lab's checker in `testing/history`. It takes none after a loss or a `time set` that the admins ordered |
| | `p2_on_a_majority_of_disks` | At the acknowledgement, a power loss would leave the block on a majority of disks. The disks are opened for one block in 24, and for each while nodes join |
| | `p2_watch_misses_nothing`, `p2_hidden_stays_hidden` | A watch tells each change once and in order. Once a read finds a secret expired, no later read or write finds it |
| P3 | `p3_no_revoked_party` | A revoked node takes no request, and a revoked client gets no answer, that was sent or leased after the revocation |
| | `see_delivery`, `see_carried`, `see_sending` | No later value is in any message to a revoked process, and no question of its gets data |
| P4 | `p4_serves_only_with_news` | Only nodes with a slot answer, and with a true clock only within 8 s of a quorum check and of a newly stored block, or of word that a majority answers. Scripts [cut the nodes apart](cuts-in-detail.md), and demand that a connected majority goes on and the rest refuse |
| P5 | `p5_one_secret`, `p5_losers_have_wiped` | The anchored hash never changes, and no serving node's disk has another secret |
| P6 | `p6_members_hold_the_secret` | A node becomes a member only with the true secret on its disk, and keeps no forged one |
| P7 | `p7_goes_quiet` | An idle cluster asks no questions, and its median node sends under 5 KB/s |
| Nothing lost | `erasure_was_agreed` | Each record that leaves the log was deleted by its app, or belongs to an app that the threshold destroyed. |
| | `agree_to`, `take_agreed_loss` | The log goes back only after a real loss, only as far as the admins were told, and no further than the disks require |
| | `order_alone`, `read_everything` | One admin can only revoke or call off. After each mistake every value can be read |
| Time | `time_never_falls`, `time_never_leaps` | Cluster time falls only at an order, and keeps to true time unless most replicas were misled. No read is judged by a time from before it was sent |
| | `lifetime_is_as_asked`, `lifetimes_end` | No lifetime ends early or is overlooked, none whose writer told the time even if every host lies, and what a faked outage hid comes back |

### The long run

Of seeds 0 to 99,999 at commit 704daf46, eight failed, by four causes. Each is [traced and mended](../long-runs-before-0.5.0.md). A run without a failure is not shown.
`seeds` also fails if the admin overrules [a recovery's doubt](#not-simulated), or does without harmed disks, in more than one seed in 20,000.

### What the invariants catch

Each rule was removed in turn, and seeds 0 to 599 were run. This was before the registry carried blocks.

| Without | Seeds that fail | As |
|---|---:|---|
| The sequencer remembering write ids | 256 | P2 |
| A joiner checking the secret's hash | 550 | P6, progress |
| A quorum check starting after its request | 93 | P2, P3, a missing lease |
| More than half of the slots storing a block | 53 | P2 |
| A copy's source making a quorum check before it answers | 36 | P3 |
| A read waiting for its head | 32 | P2 |
| An ack waiting for its sync | 29 | P2 |
| A forward waiting for its floor | 16 | P3 |
| Anchors coming only from the term's sequencer | 8 | P2, progress |
| Service ending when anchors stop | 8 | P4 |
| A peer's message waiting for its sender's view | 1 | P3 |
| Refusing a registry that is behind | 1 | P2 |
| The registry ignoring a replaced process's ack | 0 | The simulator excuses a disk that its host has harmed |

## Scale

Five replicas and the key nodes are spread over three regions, with round trips of 65, 80 and 140 ms and 1 Gbit/s from
each machine. All boot at once. Writes are 1,000 a second, of 1 KB each. Bytes include 80 a message for headers, and
leave out clients' traffic. The simulator charges nothing for CPU or for opening a connection, so the times are lower bounds.

| `sim scale N` | 20 | 60 | 200 | 1,000 |
|---|---:|---:|---:|---:|
| All serving, from the first boot | 2.6 s | 2.5 s | 2.9 s | 8.2 s |
| Rival claims wiped | 19 | 59 | 199 | 666 |
| Bytes sent for each write by the busiest node | 6,380 | 5,906 | 5,654 | 5,960 |
| Idle median node, KB/s out / in | 1.1 / 1.7 | 1.1 / 1.8 | 1.2 / 1.8 | 1.6 / 2.3 |
| Idle leader, messages/s out | 355 | 403 | 534 | 1,598 |
| Idle leader, KB/s out / in | 57 / 48 | 66 / 56 | 93 / 81 | 319 / 257 |
| Writing leader, messages/s out / in | 8,721 / 5,701 | 4,093 / 3,604 | 2,560 / 2,544 | 4,256 / 4,248 |
| Writing leader, MB/s out / in | 6.2 / 1.8 | 5.2 / 1.5 | 4.9 / 1.4 | 6.6 / 2.0 |
| Writing sequencer, messages/s out / in | 4,482 / 3,541 | 1,680 / 1,997 | 506 / 1,305 | 111 / 1,198 |
| Writing sequencer, MB/s out / in | 6.4 / 1.5 | 5.9 / 1.3 | 5.6 / 1.3 | 5.9 / 1.2 |
| Gap in writes when no node reaches the sequencer | 0.4 s | 0.6 s | 1.1 s | 1.5 s |

With 200 nodes, seeds 1 to 20 each anchor one secret, wipe rival claims, and serve within 2.8 s.

When 140 nodes join 60 that hold 50,000 secrets and take 100 writes a second, all hold the secret after 2.2 s and serve
after 3.5 s. No holder seals more than 4.3% of the exchanges, and the longest gap between writes is 124 ms.

### What would break first at 1,000 nodes

These follow from the code and the counts above; the simulator does not make them fail.

1. **Views.** At each epoch every node hashes the whole view and seals it to disk, so the cluster's work for one change
   grows with the square of its size.
2. **Links at one process.** Every node has a link to each replica, and forwards straight to the sequencer.
3. **The wait for a block.** Blocks are 100 µs apart for each of the first 30 nodes and 60 µs for each other, which adds up to 61 ms to a write.

## A fleet that is short of CPU

`fleet/` runs 1,200 real library clients against six stand-in nodes, on a paused clock. A node is one thread and a door: a wake
costs it 0.6 ms, a datagram 0.3 ms and a handshake 10 ms, twenty times the real figures. The tests are surges, stalls of every node, a start all at once,
too many clients, and a frozen region followed by a lost node. Each runs on streams and in datagrams, and requires the fleet to be on time again within seconds.

`a_quarter_of_a_million_clients_keep…` runs only on request, and takes 45 minutes. Its 250,000 clients ask 30 nodes, which pay for each packet, for three times their capacity. In the last 8 of those 16 s,
1.4 times the capacity was on time, since requests then share datagrams. All were on time 2 s afterwards. Its sibling, an outage of two regions at that size, has not been run.

## Rotations

`rotations.rs` orders new [generations](../../docs/operate/rotation.md) during storms of faults, and just before each kind of disaster. No number may give two keys, and
every key that any node gave must come back at every node. The tests run 20 seeds, or `KEDGE_SIM_SEEDS`.

## Rounds of rollbacks

With `--rollbacks` a seed has three to five disasters that no majority masks, at the newest format. One cluster in four was raised to it from format 6, one in four drops silent members, and one in three has the [standing excuse](../../docs/operate/recovery.md#a-member-that-stays-off). The report counts the seeds without it.
A *founding* is a recovery with `--accept-loss`, and a *stranger* is a key node that one gave up.

| Who | Does what |
|---|---|
| Hosts | Copy every disk at random moments, also during a recovery. In a disaster any machines go back to any copy, are damaged or emptied, restart or stay off. One of the first three nodes keeps a sound disk, however old. Nodes that are off return at any time. An order to accept a loss can be held for up to 30 s |
| Admins | Rotate, revoke clients, nodes and releases, add nodes and replace themselves. After a disaster they read the text of `kedge status`, and take only the steps that it names. In one disaster in four most nodes are off, and they accept the loss at once. They sign from the product's own profile logic, with clocks that are up to an hour off |
| Former and given-up admins | Keep their keys and profiles. They create apps, undo revocations, revoke nodes, certify new nodes, and order recoveries |
| Clients | Write, read, list, derive, and rotate a named key. In a third of the runs one is the real library |

The oracle keeps a tree of blocks. For each order that was done, and each write that was acknowledged or read, it knows who could still tell of it. For each founding it knows who was really absent.

| Function | Holds if |
|---|---|
| `why_it_is_guaranteed` | No answer lacks a write that [the guarantee](../../docs/trust-model.md#the-guarantee) covers. A write that a node has only stored counts |
| `who_could_tell` | Beyond that, no answer lacks a write or an order that the registry has not lost, that a node remembers which has run for 4 s, even if it is turned away or told of its revocation, that a member remembers which is off and not excused, or that every majority remembers |
| `has_stopped` | After any crash, a node's disk marks as anchored every write that it has shown, to a client or to a peer that reads through it |
| `keep_what_is_known` | Without `--keep`, a recovery keeps every write of every whole node that is no stranger. With it, it keeps those of the named node. A shown loss covers all else that an answering server knows of. No flag covers a change of admins, or a revocation by the admins in office |
| `note_what_must_not_return`, `look_at_the_registry` | What only strangers have does not come back without `--keep`, and no stranger stops the cluster |
| `see_position`, `is_rightly_a_stranger` | A node leaves a write behind only for a founding that could give it up, and keeps a copy. Only a node that the admins did without is called a stranger, and it keeps its disk |
| `was_overtaken` | No order accepts a loss if another recovery began while it was held |
| `only_admins_recover`, `only_admins_add_nodes`, `no_former_admins_order_counts` | Admins out of office end no recovery beside a node that knows it, add no node, and leave no order under their heirs. A recovery's signers are in office after it |
| `only_silent_members_are_dropped` | Without an order, a member loses its slot only where drops are on, above the floor, and if its process has ended or is a stranger. Only such a node, or a restored one, may return on former admins' papers |
| `call`, `order`, `pursue_recovery` | The registry never refuses an admin in office, or an heir who has been in office, who revokes or recovers |
| `client_never_reads_behind` | The library is never shown less than it has seen, unless a loss was accepted since |
| `…_have_one_meaning`, `no_term_has_two_chains` | No version, generation, named key's version or term ever gets a second meaning. A recovery starts above every era that its signers have seen |
| `demand_recovery` | With every machine running, every node serves within 90 s of the last held order. That begins anew if the admins must go on with one node alone. If no node lost anything, `--accept-loss` is not asked for |

Outside the guarantee, it excuses two kinds of loss, in these forms only. Kedge [hears](rollbacks-in-detail.md#who-is-heard) some nodes that it excuses:

| Limit | What is excused |
|---|---|
| A. Nobody who runs remembers | A write or order is missing while the registry has lost it, and no node that has it can be heard. A node can't if it is revoked. In a recovery, nor can one that has lost both its `view` and its `keys`, or with `--accept-loss` one that only admins out of office have certified. Being off counts only under the standing excuse, after a `node remove --accept-loss` that came after the fact, or if it was no member when the branch began |
| | Former admins' orders stay if no node in a recovery knows their heirs, or the heirs name that history |
| | An order that no key node has is lost to a replica's later log. So is a revocation that no majority had saved, if the registry went back and a node knows its signers' heirs |
| | Only a clock can order two foundings that know nothing of each other. So the runs never give an admin a clock that is behind one which dated a recovery that her profile may not know |
| B. Those given up can't be told | A write or order is missing while the registry has lost it, and only strangers have it. A founding covers nothing that came after it. A node that lacked its view, its keys or a whole state during the founding may be one |

It also excuses one [known issue](../../docs/reference/known-issues.md): a stranger that has lost its `view`, its `keys` and its mark can stop the cluster.

With `--witnesses` too, the cluster has [witnesses](../../docs/operate/witnesses.md). They stop, lag, lose messages and lose their disks, and the admins replace and remove them. Often one replica has no way to them. One disaster in four takes every disk back.
Only a loss that the admins were shown then excuses a missing write or order, no answer may come from before an accepted loss, and no roll may be called. No witness goes back or lies in these runs, and no replica is cloned.
None of the last 200 such seeds failed, with 777 disasters. The target of 20,000 is not shown.

Backups, audit cursors, replaced registry machines, admin sets that share a key, and faults of the network are not in these runs. The tests run 20 seeds, and the set disasters in `rollbacks/scripts`.

In [the last runs](../long-runs-before-0.7.0.md), none of 3,000 seeds failed. Shortly before, 4 of 7,000 did, none with an older answer. The target of 20,000 is not shown.
A change to the protocol deals all seeds anew, and such runs have found losses, so more are possible.
A seed takes 1.0 to 1.5 CPU-seconds on a busy 32-core machine, so `sim --rollbacks seeds 20000 --threads 20` should take about 25 minutes.
[The journal](../an-oracle-for-foundings.md) has the seeds that fail on 0.4.0, and what these runs have found.

## Faults that last

With `--lasting`, three to seven key nodes run in uneven regions, at format 6 or the newest. Only a set of servers that this manual calls enough is left sound, or mended.

| Plot | What stays wrong |
|---|---|
| A minority | All but a majority of the members and of the replicas are dead, paused, restarting without end, or cut off wholly, in part or one way. Or their clocks have stopped or crawl, or their disks are hung, and a key node's full, failing or emptied. If there are witnesses, one's disk hangs. Up to three joiners are harmed likewise, at any step |
| Most | [Silent members are dropped](../../docs/operate/membership.md), and all but just over half of the floor fall silent, beside joiners that never store a block |
| A replacement | Up to four nodes are replaced at once, with slow copies. Each old one leaves, is dropped or is removed as soon as its successor passes `/readyz`. No stop may hold requests up for 11 s |
| A restart | Each server restarts once the last has passed `/readyz`, some key nodes with empty disks |

Within 40 s, ten seconds must begin in which every sound member takes a write, a read and a derive each second. So must other sound nodes, unless harmed ones compete with them for the join window. The [invariants](#invariants) hold throughout, and no node that was never harmed may [wait for its trail's anchor](../the-anchor-in-the-simulator.md).
If a harmed joiner became a member, or a silent member was dropped before it was mended, the sound members can be too few. One more is then mended. The tests run 100 seeds, of 0.3 CPU-seconds each.

## Not simulated

TLS, HTTP, the audit trail's records and files, the servers' drivers, the service layer's turns and the library's beacon, which [the lab](lab.md) runs; the
histories behind Vault's API; and replacing registry machines. No run is long or full enough for an app's own
clock or quota to erase anything. Unless the hosts have truly destroyed blocks, the admins pass `--accept-loss` only when
chains that part at a change of term are still in doubt after 10 s, or when harmed nodes [could have gone on alone](../../docs/operate/membership.md#in-a-recovery). No write may be lost even then.

## The registry's consensus

`cargo test -p kedge-consensus` runs scripted faults and 350 seeds of its own. A seed is three storms of loss, delay, replays,
partitions, pauses, slow disks, bad clocks, restarts and power cuts, with a minority rolled back, wiped or cloned. Every
state and quorum check's answer is checked against one history, and the group must heal after each storm. Every seed runs as a new
cluster does. Half run again with witnesses, and a quarter from format 6. For other seeds:

    SEEDS=0..15000 cargo test -p kedge-consensus seeds
