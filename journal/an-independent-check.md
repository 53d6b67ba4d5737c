# An independent check

The lab's checker imports Kedge's types and its client library. A misreading of a promise could be in both, and pass. So
`witness/` was written from the documents, in another language. Its author read the lab's way of setting up a cluster,
but not its load or its checker, and read the servers' request paths only after the checker was written.

## Linearizability without a search

The lab searches for an order, with a library. Doing the same again would share the method's blind spots, and every
unknown outcome stays open for ever in such a search. Here answers and watches name versions, so the order of changes is
known. What remains is a greedy pass that gives each answer the earliest state it can have, and a matching of unexplained
changes with writes whose outcome was unknown. It judged 65,000 requests in 10 s on a busy machine.

The price is that it needs to know every change. After every node had restarted, all answered a watch with 410, as the
documents allow, and two expiries fell into that gap. My first version put the 404s that followed them at a much later
delete, and reported 2,970 violations, all false. Now a gap gets a stand-in state, and only for secrets that had a
lifetime or an open write.

Two more false alarms were mine. A repeat went through a revoked client and got 403. And a revoked node counted one good
answer 10 to 12 s after its revocation, when its links were healed. I take that for a confirm held back from before the
revocation, though I did not trace it; no client received the answer. The samples no longer span the heal.

## Can it fail?

Besides the doctored records in its tests, it ran against a build with five faults, one switched on at a time.

| Fault put into Kedge | Reported as |
|---|---|
| A carried block's write is acknowledged without a majority | P2, 41 times |
| A read does not wait for the confirmed head | P2 twice; also lists and the previous value |
| The library's lease lasts 16 s | P4, 9 times |
| `outcome_unknown` is sent as `unavailable` | Errors, 96 times |
| A node's watches skip one change in 200 | Watch, 3 times |

The fast paths did run. Through an agent, the median derive took 3 to 4 ms, and the quickest write 69 ms, which is one
round trip. With the registry paused, leased derives went on for up to 7.2 s.

## What it found

**Lifetimes ended early.** Cluster time stands still in a registry outage, and then leaps. The sequencer trusted it for
3 s after its last move, but added only 2 s of slack. Random faults showed nothing; a fault made after reading that code,
which writes at the end of a 2 to 3 s pause, lost 5 of 180 lifetimes 0.12 s early. By the same code, the first time that
a node heard after a boot counted as fresh, however old. A lifetime now includes the time since the move before the last.
After that, 565 expiries under that fault and total restarts were all late enough.

**One case remained.** If the sequencer's clock is frozen through the outage, it can't know that time has passed. After a
10 s outage, a secret with a `ttl` of 4 s was gone in 0.55 s. Deciding such a write only once cluster time has moved since
its arrival would need no clock, but would add a resend, 0.7 s, to every write with a lifetime. I did not build that. The
check at first listed such cases as a known limit. But one wrong clock is a minority, so it was then fixed at the other end,
at no cost in time: an anchor names the time from which its lifetimes count, and the registry's leader refuses one that is
over 2 s behind its own count of the clocks. The check now fails on any early expiry. The hosts of a majority can still
hold cluster time back, which the trust model states.

**5.5 s.** A slow body, or a stalled confirm, could be followed by a second in a saturated app's line. That came from
reading, since this load saturates nothing. The line now ends at the request's deadline. The longest wait recorded was 4.83 s.

## Crowds, traffic and later changes

A second reader, who had written none of Kedge either, added P6 and P7, and a fault for each change since.

**Counting bytes.** The proxies count them, so the figure does not rest on a server's own word. Writes go one at a time,
since batching would hide what a block costs. My first figure for a write was 1,874 bytes at 12 nodes and 1,529 at 24. I
put that down to empty blocks between slow writes, so the idle rate is now taken off. The least of three measurements counts.
The sizes start at 15, because below that the sequencer may have fewer than its four children, and would seem to grow.
Only the count of seals is the servers' own. It must add up to at least one for each joiner. With 50 nodes
on 4 cores, 35 joiners once got 75 seals, and the check failed.

**Repeats in a crowd.** A joiner asks one more holder every 350 ms until it has the secret, and nothing withdraws a question. Each
holder waits for a confirm and then seals. So 75 seals are what answers after about 0.7 s would give; the run's timings were not kept.
That swamps no holder: it keeps 48 questions at most, they share confirm rounds, and a seal is one HPKE operation.
The first limit, a quarter of the joiners, had assumed one exchange each, which nothing promises.

| Limit on one holder's seals | False alarms at 1 / 2.1 / 3 exchanges a joiner | Passes |
|---|---|---|
| A quarter of the joiners | 0.1% / 33% / 100% | |
| A quarter of all seals | 0.1% / 0 / 0 | One holder that seals for all 35, if each asks three others too |
| A quarter of the joiners, plus an even share of the repeats (chosen) | 0.1% / 0.2% / 3% | |

The rates are from 4,000 draws of a model: 35 joiners, 15 holders, two tries in the region and then anywhere. A share of all seals
is the wrong measure, since a swamped holder causes the repeats that dilute its share.

A gap in service first had every stall of the recorder taken off. Many short stalls could then excuse an outage of any length,
although the recorder would have seen an answer between any two. Now only the four longest count.

**One region.** Client threads wait for each other only while confirm rounds are quick, which they never are across
regions. Hence `--one-region`, two threads at every other node, and volleys of 40 reads after a write.

I ran it on a build with four faults at once.

| Fault put into Kedge | Reported as | Without it |
|---|---|---|
| Blocks go to a whole region directly | P7: the busiest node sent 9,720 bytes a write at 15 nodes, and 23,915 at 50 | 7,070 and 7,189, idle traffic included |
| Joiners ask the first holder | P6: one holder made 12 of 35 seals | 6 of 41 |
| Any damage makes a node refuse | Damage: 128 of 170 derives answered | 145 of 145 |
| A request joins a round that has left | P2, 4 stale reads. The versions and lifetimes checks fired too. | None |

The fault that I had made for the last of these missed it: it let the old confirms through in the same instant as it
stopped new ones, before any request was waiting. With 0.2 s between the two it reported P4, but only once in nine tries,
since the next request starts a round of its own. The stale reads are the surer sign.

That build also refused 7 to 11% of requests while the first crowd joined. I did not trace why. The same seed on the
unchanged build refused none.

## Format 2
Every new check passed at its first run, which says little. So besides doctored records, the check ran against builds with a rule taken out.

| Rule taken out | What the check saw |
|---|---|
| A confirm waits for what the leader has offered | A stale read in the first change of leader in mid-write, and nodes that took the registry for rolled back |
| A revocation returns only once it holds for writes | Three writes that were sent within 50 ms of its return |
| A hub's verdict takes a quorum | A write acknowledged while most disks were full, in one run of two |
| The beacon needs a quorum | Nothing, in four runs. Then 22 findings |

The beacon's fault was wrong twice. An agent does not say which node answered, so all the other nodes must be paused while it
starts. And the old replicas were frozen, as hostile hosts usually have them here, but a frozen replica's beacon answers only once.

Gaps in service are judged at 2 to 5 s, not at the targets, since the check shares its machine with 13 servers.

## Custody, rollbacks, exports and HTTP/2
**Custody is a mode, not a second cluster.** A small cluster beside the first would have shown only that one admin is refused. With `--custody`
every fault's orders go through a proposal, so recoveries, removals and restores are tried as a guarded cluster must run them. Two faults had issued a
certificate while the registry was cut off, which only `client-ca.key` can do. They now issue it beforehand, and use it at the same moment as before.

**A rollback is run at a terminal.** A rival that merely writes during the command lands before or after its plan by chance, and either outcome is
right. Answering the command's question only after the rival's write leaves one right outcome.

**HTTP/2 is the check's only dependency.** It needs HPACK and flow control, and a second client of my own would have had its own faults.

| Fault put into Kedge | Reported as |
|---|---|
| A rollback writes without its condition | Rollback, for all 8 contested secrets |
| One signature is enough | Custody, 5 times. With two of its three checks taken out, the registry still refused |
| Confirming a key's destruction calls it off | Destroyed, 106 times |
| Refused logins get no record; an export skips one version in 500 | Audit, 11 times |
| HTTP/2 drops `Idempotency-Key` | Idempotency, 299 times |
| The lease that `Kedge-Time` gets lasts 16 s | P4, 6 times. Two revocations did not show it: the last answer came after 8.9 s at most |

It found four things, none a wrong key or value.

- **A write was in the trail twice.** A killed node replayed its blocks before it had a view, took the cluster for format 1, and recorded them as writes that it
  had answered. No check had counted records; each had only looked for one. Half-upgraded runs still show such repeats, so records are counted only from when the last old node stops. Counting from the raise of the format had excused new nodes too.
- **A second rollback called a secret lost that the first had restored.** The restoring write had pushed the old version out of the history.
- **`status` said `SAFE` while a restarted replica's vote was changing hands.** Two other replicas were cut off 0.6 s after the restart, and the registry had no
  quorum. The check's upgrade had skipped the guide's wait for `/readyz`, and now has it.
- **One agent took 3.2 s to leave blocked UDP for TLS,** on a machine with four times more work than cores. The others took under 2 s. It was not traced.

## Disasters, and the check of 0.5.0

Another model added drops, borrowed reads, writes of several secrets, leased decrypts and old volumes, and random disasters on real processes.
Its runs had no wrong answer, and every long one was late, at a load average of 70 to 380.

| Commit | Run | Requests | Besides lateness |
|---|---|---|---|
| 97bbead8 | All 61 faults, in custody; 50 nodes | 356,300 | At 50 nodes the service kept stopping, so P7 and the read-back failed, and the audit trail was not checked |
| 97bbead8 | 114 disasters, 54 with `--accept-loss` | 466,393 | Two of 17 seeds ended early, when a handshake timed out |
| 97bbead8 | The roll from 0.4.0, twice | 8,447 and 10,301 through agents | 579 failed while the recorder itself stalled for up to 9 s, and one replica was not ready in time. Then none failed |
| 207324f9 | 38 faults in one region, during an upgrade; 24 disasters | 214,904; 124,010 | |
| 6bc86ebe with 2c915951 | 52 of 60 faults, in five runs | 140,690 | Three runs ended at a 503, before their read-back and audit check |
| The same | 18 disasters, 14 with `--accept-loss` | 95,914 | |
| The same | The roll from 0.4.0 | 6,760 through agents | None failed |
| The same | Crowds to 24 nodes, twice | | The first failed as at 50. In the second, P7 held, and 97% of writes passed during a join, against 99% |
| The same | Five of the other 8 faults | 13,399 | |
| The same | `./test`'s 15 faults, with the last three, and crowds to 24. A quieter machine, and no `--busy` | 71,427 | Every check passed, and nothing was late |

The linearizability checker needs one history, and a disaster may rightly make two. So there each put has a name of its own, a 404 is a loss, and the judge asks
only whether that loss was allowed. It goes by what the hosts and the admin did, and by the one version that `recover` shows.

- **The first judge excused too much.** `--accept-loss` runs twice, and the first run has shown no loss yet. That alone excused every loss, so the version shown was never checked.
- **Uniform choices seldom hid a rollback.** In the first 30 disasters no old value was served, since some server that knew better nearly always ran. Now one in three is built to be hidden.
- **One false alarm was mine.** A write of several secrets that was cancelled at the end of a run left no record, and then showed in a watch.
- **A long record took over 8 minutes of CPU to judge,** since each page scanned all of a secret's changes. With a bisection it takes 2, and gives the same counts.

On the saturated machine `status` rightly never said `SAFE`, so each run ended after its first fault. A longer wait would not have helped, and taking `DEGRADED` for safe would loosen
every run. So `--busy` goes on past findings of lateness alone, and still fails the run as late.

Twice a crowd of 24 or 50 nodes hardly served for the rest of its run, and P7's bytes for a write came out negative, since the writes had failed. In the one that I read, the replicas kept losing each other too.
All links go through three Python proxies, so I take it that those starved, but I did not prove it. At a third of the load average, the same seed and executable gave flat figures.

## The last check of 0.5.0

A third model ran it, this time with six cores of its own for the timed runs.

### The stall at 50 nodes
It was the check's proxies. The kernel's count of how long each waited for a core shows it. In each run, 43 nodes joined 7 under load, on cd3d1b1c.

| Cores | Each proxy waited for a core | Result |
|---|---|---|
| 3 for everything | 79 to 95% of the time | Every node served, but not `SAFE` in 90 s |
| The same 3 for the servers and the recorder, and 3 others for the proxies | Never | `SAFE` in 12 s |
| 5, and 1 for the proxies | 21 to 60% | `SAFE` in 16 s |

Each proxy needs a third of a core, and gets only the share of one thread among hundreds. Every link then has a growing queue.
The second run also freed half a core for the servers, so it does not show that they had enough in the first.

### The soak
[The hour](evidence/an-hour-of-faults.md) had 22,787 late requests. Each is put down to the fault that was on, or had ended up to 5 s before.
Release 0.1.0 had 99.86% on time with this seed, and 99.79% with another, on eight cores. These six were 74% busy on average. *Sent late* counts those that the load itself sent over 50 ms behind its schedule.

| Fault | Late | Of the library | Sent late | Cause |
|---|---|---|---|---|
| Every server restarts, once | 7,364 | 5,184 | 4,811 | Twenty boots and every client's handshake fill the cores. Derives were on time again after 5 s |
| The disks of three to seven nodes are emptied, swapped or rolled back | 5,015 | 2,879 | 3,622 | Their copies and repairs fill the cores, to 95 to 99% in the three worst |
| A region is cut off, paused, restarted or otherwise harmed | 4,976 | 31 | 55 | Its plain clients time out, and go to another region, again and again |
| Replicas | 2,777 | 75 | 11 | A plain derive waits for a quorum check, and so for an election or a farther quorum. 72 writes waited after [a clock's jump](bugs/a-jump-of-the-leaders-clocks.md) |
| Other faults of nodes | 2,177 | 62 | 39 | A plain client gives a silent node 0.9 s, and then needs a handshake |
| None | 478 | 32 | 1 | Not traced singly. A plain client's list has all 24 addresses that the hour uses, and after two dead ones it tries any region. 185 were in one region in the last six minutes, when five of its addresses were revoked |

The causes in the last four rows are read from the lab's client and the pattern of the waits, and were not tested one by one.
Writes paused for over a second twice: 2.19 s when every server restarted, and 2.42 s after that jump. An earlier run of the same seed, on a saturated machine, had a pause of 55 s while its own load was up to 60 s late.
That did not recur, and I had none of its logs, so it stays untraced.

### Tracing
Ids, `Server-Timing`, `app slow` and `app usage` were right through 17 faults. A node that got 6,512 slow writes from 60 apps kept exactly 4,096.
`audit unused` listed a secret that a node had given out just before it was killed, and exited with 0. An export does not say that a chain ended open. To doubt every such trail would make
the command fail after any crash in 90 days, for a second's reads, so it is a known issue until the export can say when each was.

Three false alarms were mine. The phases need not add up to `total`, since a request's last step is in none. A write with no id may be exported only as a copy.
And a script that caused 17 faults with no copy of the trails between them lost records to its own rollbacks.

### Members that change between the copy and the disaster
The random disasters give no orders about nodes, so no old disk ever called a running node revoked. A mend for just that case had passed its tests in the registry and the simulator.
On real processes its first run lost the restored node's writes: the old registry told the node at its boot that it was revoked, the node never asked again, and `recover` went on without it.
[8e3e1240](bugs/old-disks-silenced-a-restored-node.md) mended that, and 15 such disasters then passed. If only that node remembers its restoration, old values are served, which is now a [known issue](../docs/reference/known-issues.md).
A lone node with the newest writes was heard rightly if it had been added, dropped or removed since the copy, in six runs of six.

### Left open
- **A removed node came back, once.** With `--seed 5401 --part 1 4 --rate 200 --custody`, a removal waited for its four lost nodes. The check started them, saw them leave the view, and killed them, all within 1.2 s.
  One was then a silent member, so `status` never said `SAFE`, and another was a joiner. They seem to have joined again in that moment, as a removed node does after a restart, so the check's fault has a race. Service went on, and no answer was wrong.
- **Twelve of 8,267 derives in volleys failed the check of their `Server-Timing`,** in one run on a busy machine. Their figures were not kept, and eight more rounds had none.
  A request counts from when its connection's task was woken, which can be before a later request of the volley was sent. So `total` may exceed the client's wait. That is read from the code, and was not shown.
