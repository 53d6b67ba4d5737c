# Work that grows with the policy

The target has 5,000 apps, and the full-size runs had one mapping and no roles. A model tester gave 0.6.0 a real platform's policy, and found ten ways in which an admin's command or the policy's size stopped derives or delayed a revocation.
They had one cause: the policy was raw lists, and whoever needed it scanned it where it stood, also on the threads that answer quorum checks and clients.

All figures are from single runs on a machine with a load of 50 to 120 on 32 cores, which also raises CPU times. Those of 0.6.0 in the first table are the tester's.

## The scans

| Case | 0.6.0 | Now | By |
|---|---|---|---|
| One more of 3,000 mappings is proposed | No derive for 20 s | None of 98 late | The index of mappings |
| An intermediate with 5,000 is proposed | A stall of 2.5 to 7.7 s | 55 ms | The same |
| A forwarded write, under 5,000 | 510 µs of the sequencer | 106 µs | The same |
| A read of 1,000 names after a CA's change | 30 times the CPU | The same as before it | The same |
| The first of 100,000 URIs is cut off | After 28 to 36 s | 1.4 s | The same |
| A list over 2,000 apps | 48 s | 0.4 s | Apps share an order |
| 40,000 wide shares change | A stall of 6.2 s | 90 ms | A policy's size is checked once |
| 200,000 shares are noted | 17 to 32 s of the sequencer, which was replaced 5 to 8 times | 1.2 s, and never | [A cursor](#shares) |
| 2,000 serial numbers are restored | 0.5 to 1.0 s of a replica | 0.12 s | One pass over the tables |

These nine passed with only the changes in the last column, before any work had moved to another thread.

### The index of mappings
The first match decides, so the index must find every pattern that could match, and take the earliest.

| Option | |
|---|---|
| Keep each connection's grant until the mappings change | Argued. It leaves handshakes, forwarded writes, lists and previews |
| For each position, the mappings by their segment there; search the shortest list | Argued. With half of them `team/*` and half `*/service`, every list has half |
| A tree with a map at each node | Argued. A node takes about 300 bytes, and an order of 1 MiB can have a million segments |
| **The places, sorted by pattern** | Built. Four bytes each. A range stands for a node of that tree |

The index only finds candidates, and the old predicates decide. Property tests compare it with the scans, for a match, for overlaps, for what a preview lists as lost, and for what a restore keeps.
Two lists can overlap in every pair, so a preview names 50,000 losses at most, and then says that there are more.

### Shares
The sequencer gives each share a record. It began at the first share after each 500, and after any change to any app. Now each change of the policy adds a walk over the apps whose shares differ, and a block has 4,000 look-ups.
The newest walk goes first. Otherwise a new share would wait behind a new sequencer's walk over all, and a watch would hear of it late.

### Revoked clients
The tester's cases did not show this, and the test at the limits did. With a table for each of 100,000 apps, each part of a list copied, counted and hashed the whole map of tables, several times. A node that waited to save its view compared two such maps at every poll.
A list of 125,000 then took 9 to 21 s, with turns of 0.5 to 2 s at the replicas. With the tables in 256 groups it takes 3 to 7 s, of which up to 4 are the wait for the nodes to save it, and turns of 10 ms.
Each handshake of a mapped client also searched every table for its serial number. It now searches 256 sorted pools.

## Other threads

| Work | Where it is now |
|---|---|
| A preview, a status | A replica's `admins` threads, on a copy of the state. There are eight, so that a long preview holds up no revocation |
| The plan of a policy, or of over 1,000 new apps | As before on another thread. But the leader no longer proposes it unplanned after 2 s, and only a change to the apps or CAs outdates it. Every replica then plans it again |
| A view's bytes | A replica's `views` thread. The policy is encoded once, whatever joins change around it, and all nodes' messages share those bytes |
| Sending and reading over 256 KiB | A replica's `sender` threads. A key node's bar is 16 KiB, which here would put a sequencer's blocks behind joiners' views |
| A snapshot | The thread that stores or sends it, from a copy of the state |
| Applying and hashing a new policy at a key node | Another thread. Answers to quorum checks wait in order meanwhile, and pongs pass them, or the node would take itself for cut off |
| Freeing the old one | The `discards` thread. I inferred this cost from a profile of joiners, and did not measure its gain alone |

All of it is in the drivers, or is a value that the simulator makes at once, so seeds stay deterministic. The simulator therefore does not run `courier` or `preparing`.

| Not built | Why |
|---|---|
| Put the plan in the log, so that replicas never plan | It needs format 7 and a second path for format 6, and a plan is up to 12 MB where its order is 1 |
| Let the log wait for a worker | A quorum check must know of every commit, so it would wait as long. Only the meter would look better |
| A second `Policy` type without iterators | The registry, the command and the tests need the walks, and share every type with the node. A lint bars them in the node, the service and the front instead. It covers apps, mappings and revoked clients, and not the lists of CAs |

## The meter
A test must fail on a long turn, be sound on a busy machine, and run on 0.6.0.

| Option | |
|---|---|
| Time requests | Others' load makes them late |
| A ticker in each server that reads its thread's CPU clock | 0.6.0 would need a patch, and idle threads would wake a hundred times a second |
| CPU time between two sleeps, from `/proc` | A thread that is merely busy never sleeps |
| **CPU time between a ping and its pong, from `/proc`** | Built. Load can only lower it. It misses the first 2 to 4 ms |

On 0.6.0, at the target's size, it read 1 s for the serial numbers and 123 ms for one write of 100 secrets. The list over 5,000 apps took 138 s, and after `ca restore` the registry had no quorum. Now no turn at that size is above 30 ms in a development build.

At the limits, with 100,000 apps, 425,000 shares, 100,000 mappings and 1,975,000 revoked clients, a release build had these longest turns, in ms:

| | Before the groups of tables | With them |
|---|---|---|
| A policy of 45,000 changes, at a replica | 16 to 105, once 356 | 6 to 33, once 62 |
| A list of 125,000, at a replica; at a node | 460 to 2,000; 37 to 90 | 1 to 10; up to 33, once 56 |
| A small order, at a node | 13 to 84 | Up to 25 |
| Any client thread | 10 | 2 |

The second column also has the policy's topics sorted ahead. With snapshots and freeing on other threads too, these were at most 43 ms at a replica for a policy, 47 for a list, and 41 at a node.
**That run still failed the test:** restoring 2,000 serial numbers took 58 ms at a replica, which searches 100,000 tables, and a rotation and a new root 52 to 62 ms at the nodes, which I did not trace. Joins and restarts took 24 ms at most.
The machine's load reached 180, and four of 16 lists took 10 to 29 s until they were saved. When each took effect was not measured.

## Forty joins under a view of 35 MB
The tester's case gives the joiners two cores, and the rest of the cluster two. Other programs ran on the same cores in every run here.

| Build | The machine's load | Serve after 60 s, of 43 | The longest derive, ms | Refused |
|---|---|---|---|---|
| 0.6.0, by the tester | | 34 to 38 | 698, 996 | 2 to 8% |
| Views encoded once, on other threads | 60 to 100 | 21, 17, 13 | 39, 253, 105 | None |
| And [no view thrown away](bugs/a-joiner-threw-away-every-view.md) | 140 to 180 | 43, 31 | 1,139, 450 | 52 of 3,037, 1 of 3,859 |

So three of five runs had a derive over 250 ms, and both with the last build did. I could not tell the load's part from the servers'. It needs a run on four cores that nothing else uses.
Two suspects are left. A joiner still gets a copy from each replica that it asks, and every node saves its whole view at each change of the slots, and reads it back every 5 s.

## Limits
Mappings, CAs, releases and delegates' keys had none. The log can refuse only from format 7, since replicas of 0.6.0 apply it too. A list that is past its limit may stay or shrink.
Revoked CAs count, since the view keeps their mappings. Their number can't shrink, as that of apps can't.

## Left
- **Restoring 125,000 clients of 2,000,000** holds each replica for about 250 ms. Its plan depends on cluster time, so it can't be made ahead as a policy's is. `app prune` rebuilds the tables on that thread too, and was not measured with entries that lapse.
- **`ca add` checks a signature for each pair of a new root and a revoked one,** on the registry's thread. By reading, 1,000 revoked CAs cost 60 ms or more. Comparing names first would change which orders are refused.
- **Each root signs every round's leases,** retired ones too, since a client that was never moved still gets leases from its own. Nodes could name the signers that their clients ask for, which needs a format.
- **A node has a disk key for each pair of a guard and a later generation,** so 300 changes of admins make 45,000. Most pairs are never written under, but after a fork any may be, and dropping one could shut a disk. Each admission also has a certificate from every root, which is the likely cause of the tester's one stall of 5.6 s.
- One delegate or app more among 100,000 copies and hashes that whole list. The test does not fill those two.
- The tester's unclosed audit chain after 150 quick restarts did not show in five runs, of which one was on 0.6.0.
