# An oracle for foundings

## Problem
Twelve of 0.4.0's known wrong answers came from rollbacks and `recover`, yet [its simulated disasters](rounds-of-rollbacks.md) passed. The oracle excused most of them by name,
and the runs never made the rest. The admins had right clocks and no profile, former admins never ordered a recovery, no order was late, and nodes that a loss gave up were nearly always back before the next one.

A model that wrote none of the new recovery extended both, from the list of what must hold. A *founding* is a recovery with `--accept-loss`, and a *stranger* is a node that one gave up.
[The manual](evidence/simulator.md#rounds-of-rollbacks) lists the checks and the two excuses.

## Design
| Question | Options | Choice |
|---|---|---|
| Where may a write be missing after a loss? | In every history, until a later write revives it, as before. Or only under the founding that could give it up | The second. It is stricter, and needs none of the first's three fields for revivals |
| Who is a stranger? | Read the founding's own list of nodes. Or note who really ran | Who really ran. A node that started in the last 2 s counts neither way |
| Which founding is later? | By real time. Or by the product's number | The number, since a founding can be stored just before a disaster and show much later. A separate check requires each number to be above all earlier ones |
| How do admins sign? | From a copy of the profile's logic. Or from the product's `Logbook` | The product's. A copy would have hidden two of the faults below |
| How is a value that was read and then undone noticed? | By later answers. Or by the disk of the node that showed it | By the disk. If no disk has marked the write, later answers are excused, since nobody remembers |
| Admins' generations | Numbers, as before. Or the hashes of their `admin set`s | Hashes. Rival sets have the same number |

## On 0.4.0
The new runs drove 0.4.0's rules through a throwaway adapter, which is not kept. It had no `--keep`, numbered the losses as they showed, and stood in for the profile by keeping the longest line of admins.
A run ends at its first violation, so the common checks were then switched off to reach the rare ones. Only a few of these seeds were traced.

| Run | Message | Seeds | The first |
|---|---|---:|---|
| Seeds 0 to 99, all checks: 74 fail | a value that was read can be undone | 30 | 0, 3, 10 |
| | a recovery starts below what its signers have seen | 12 | 2, 18, 32 |
| | a recovery's signers are not in office after it | 12 | 4, 8, 28 |
| | a version has two meanings | 11 | 7, 15, 36 |
| | an admin in office can't revoke | 5 | 19, 31, 52 |
| | three messages of the next run | 4 | 6, 23, 33 |
| 0 to 399, without those five: 122 fail | a key's version has two meanings | 44 | 8, 26, 36 |
| | an admin in office is locked out | 21 | 23, 32, 61 |
| | admins out of office add a node | 20 | 0, 4, 28 |
| | a held order accepts a loss | 12 | 33, 39, 115 |
| | a node that was given up stops the cluster | 9 | 38, 72, 85 |
| | admins out of office recover | 6 | 6, 103, 209 |
| | a recovery drops an order | 3 | 2, 129, 373 |
| | others, mostly like the harness's own faults below | 7 | 126, 153, 157 |
| 0 to 399, with more off: 26 fail | a node drops a write, since the recovery chose a history | 4 | 36, 77, 203 |
| | a generation has two meanings | 4 | 55, 87, 204 |

No run showed "a history that was given up wins a recovery", "a recovery undoes a founding", or either message about a stranger's own disk.

## What it found in the new recovery
| Find | Share of seeds |
|---|---|
| A stranger without a slot was in no finding, and `status` said `SAFE` | 1 in 30 |
| In a cluster that began at format 4, an empty or starting replica took that format for the present one. Heirs were not put in office, could not revoke, or got no status | 1 in 70 |
| A recovery by a fast clock never ended, and the next went on in a lower group without that replica. A plain restart then brought the old disk back, and lost a revocation | 1 in 120 |
| A revocation said "Done", and was dropped when the heirs of its signers recovered. Later the same, with the two swapped | 1 in 250 |
| A node dated an old mark by a newer view, and objected after every recovery | 1 in 500 |
| Four nodes had whole, older data, and the recovery offered only to lose every secret | 1 in 500 |
| Former admins revoked and restored a node on old disks. That let its credential take a slot under their heirs | 1 in 800 |
| A recovery went on from a chain without writes of a higher era, or from a shorter one, although a whole member had more | 1 in 1,000 |
| A recovery never ended: it took members for revoked that had rebooted with an allowed release, or a node without a view objected after each | 1 in 600 |
| A held `--accept-loss` overtook a plain recovery, when both were signed without a quorum | 1 in 2,000 |
| A new term reused the versions of an unanchored block, and a recovery from older disks then kept that block | 1 in 2,000 |

The shares are rough: each is from the one or two runs, of 120 to 2,000 seeds, that showed it.

## The harness's own faults
| Fault | Change |
|---|---|
| "A block follows no block", the run that could not be replayed before 0.4.0. A node tells only the header of a block whose value is damaged, or that it reaches by a copy | The oracle also keeps the blocks that are sent, and those on a disk when its node stops. A script pins it. That the lost run had this cause is inferred |
| A node's copy of what was given up was demanded at once, but a disk job makes it | It gets a second |
| An order was called held although its signers had seen the other recovery. With no node running, that had fenced nobody yet | The order notes what its status showed |
| An `--accept-loss` that needed no leave in the end was expected to found | It is judged as a plain recovery, which is stricter |
| A revocation was required although the adopted founding had given its signers up | Not required: admins who were given up must not stop the cluster |
| So was one that former admins gave on old registry disks, in a plain recovery. Any `--accept-loss` excused it | It is excused in both, but only if a node that ran knew their heirs |
| A node with an empty or damaged disk counted as heard by a founding | It counts neither way. It showed nothing, and its old disk may come back |
| A member that the admins in office had restored counted as added by those who first certified it | The oracle notes who restored it |
| The admin did not remove or restore a revoked member that cost the majority, name another node to keep, or go back to a stranger, although `status` said to | She does |
| The test of 20 seeds required events that come once in 25 seeds, and failed when the seeds moved | It requires only common ones. Scripts pin the rest |
| A node's data had to be kept although it had a write that a shown founding could give up | It was excused for a while, wrongly: the seed that led to this was the product's fault |
| The 90 s for a recovery ran while the hosts still held orders | They count from the last one's arrival |

## The last runs
The aim was 20,000 seeds on one build. Each fix moves the seeds, and the machine was shared, so no build got that far.

| Build | Seeds | Failed | Cause | End |
|---|---|---|---|---|
| Just before a9e150f1 | 0 to 2,499 | 1150 | A plain recovery undid a founding that had stored no block | Fixed |
| | | 1469, 1497 | The node to keep had no whole state, and `status` did not say to name another | Fixed |
| b8404121 | 2,000 to 4,499 | 4265 | The simulated admin left nodes off that she had stopped | The harness is fixed |
| | | 4044 | An `--accept-loss` waited at one replica for a quorum, and then took over from a later one | **Open** |
| | | 2436, 4049 | A recovery with `--keep` took several orders, most with a wait of 15 s, and was still under way after 90 s | **Open.** The bound was left as it is |
| | | 3111 | The replicas' advice alternates, so the admin follows neither. It looks like `known_issue_a_replica_of_an_abandoned_recovery_stays_out_…` | **Open,** and not traced further |

## A second reading
Another model judged eight excuses too loose, and seven were narrowed. None of the seven has yet been seen to fail a run that passed before.

| Excuse | Now |
|---|---|
| Any revocation by admins who had heirs at the recovery | Only if those heirs had taken office before it was done |
| Any revocation by admins who were given up | Only if no witness has it |
| A node was not whole if it had one write that a founding could give up | Deleted |
| A damaged node never counted as heard by a founding | It counts if its view, keys and whole state are left |
| An order to restore a node let it take a slot for ever | That ends with a refusal, or the same admins' next revocation of it. An order without an answer still counts, since it may have been carried out |
| A revocation was forgotten at any try to restore the node | It stays if the order is refused or never sent |
| Signers who saw a recovery had seen all that had arrived | Only the last to arrive. A status does not name its recovery, so this is inferred |
| The product's `Cause` says whether an `--accept-loss` needed leave | **Not changed.** One that claims to be plain must have a majority and lose nothing, so a false claim hides no loss. A founding that is left out where nothing was lost goes unnoticed |

Seeds 0 to 3,099 then ran on the product of 8fa49b4b, in 92 simulated hours. Two failed, and both fail alike with the looser oracle. Seed 4044 is still noticed.

| Seed | Cause | End |
|---|---|---|
| 972 | After a founding every node went back to before it. The next `--accept-loss` called a chain of 7 blocks the best, although the node that the founding had heard was whole at block 23. Acknowledged writes from version 4 on left the history. The loss was shown, and the nodes set their data aside | **Open.** It looks like the product's fault, and is not traced to a rule |
| 2436 | A recovery does not end in 90 s, as above | **Open** |

## Cost
A seed takes 1.0 to 1.5 CPU-seconds on a busy machine. The profile is flat: signatures are 14%, allocation and encoding 9% each, and the simulator's own functions 6%. So the cost follows the simulated time,
which is about 107 s a seed. The admin now stops waiting when the status has stood still for 9 s, which saves 6% of that.
Shorter timers in the product would save more, and would test another product.

## 20,000 seeds
On 9290ed2d, 26 of the seeds 0 to 19,999 failed. `kedge-sim --rollbacks replay SEED` shows each on that commit; any change to the product moves them.
[The next section](#tracing-them) has their causes.

| The oracle's message | Seeds |
|---|---|
| a node drops a write | 13586, 15133 |
| a node says that the registry went back, and has no objection that holds | 15537 |
| a node that was given up stops the cluster | 6974, 11847, 14620, 17407 |
| a recovery does not end | 2436, 3111, 4049, 6239, 7039, 9637, 9802, 10143, 11306, 14745, 18143 |
| a recovery drops an order | 7591, 10658, 19950 |
| a value that was read can be undone | 4539, 11916, 15664 |
| an answer lacks what is known | 972, 15762 |

## Tracing them
All were traced on that commit, by the traces and by logging the recovery's candidates. Of the 26, 22 were the product's, with eleven causes. The messages were poor guides: the three about marks had nothing to do with marks.

| Seeds | Cause |
|---|---|
| 972, 13586, 15133, 15762 | [A recovery passed over a whole node's writes](bugs/a-recovery-passed-over-a-nodes-writes.md), in three ways |
| 4539, 11916, 15664 | [Unread files came back with their key](bugs/unread-files-came-back.md) |
| 7591, 10658 | [A dropped history's revocations](bugs/a-dropped-historys-revocations.md) |
| 2436, 4049, 10143, 11306, 14745 | [`--keep` refused the nodes that were offered](bugs/keep-was-offered-nodes-that-it-refused.md), for two reasons |
| 6239, 9637 | [Two views were adopted in turn](bugs/keeping-a-stranger-never-ended.md) |
| 7039; 6974, 11847, 14620, 17407 | [Two foundings of one era](bugs/two-foundings-of-one-era.md). The second cause is open |
| 15537 | [A stranger that did not know it](bugs/joiners-after-a-recovery.md) |

The other four were the harness's, as were six of the fresh seeds that ran during this work:

| Seed | Fault | Change |
|---|---|---|
| 19950, 23803 | An order was required although the command would have said "In the registry only" | [Two narrow excuses](bugs/a-dropped-historys-revocations.md#seed-19950-was-the-oracles), each with an expected failure |
| 3111 | The admin read one replica's status at a time, and one of them had no quorum. `kedge status` asks until one has | She asks the leader then. Her orders still go to any replica |
| 9802 | She went on with the admins of a node's last view, which it had not saved | The status now names the admins' keys, and she follows it |
| 18143 | The status said `node remove --accept-loss`, and she did not | She does |
| 20874 | A slot that was named with `--dead` returned with a higher log, which is a stated limit. The oracle took the recovery's vanishing for its end | It counts as a rollback of the registry |
| 22048 | A node that the admins meant to revoke kept a given-up write among those that it had shown | It drops it, as other nodes do |
| 24568 | The oracle guessed which recovery the signers had seen | It takes the name from their status |
| 25201 | A founding was committed only at the next cold start, whose branch hid it, so it was judged as a plain recovery | The oracle looks past cold starts |
| 25556 | An order with `--dead` made the oracle forget the registry's own view, and so that a node was a stranger | It keeps the views of the recovery that the order takes over |

Reads through a peer came in meanwhile. The oracle judges such an answer by the lender's state, and requires the mark on the lender's disk.

A note from the first runs said that, after an accepted loss, the status could say only "wait" although no member had a whole state. I could not bring that about, in three scripts and 40 runs with random damage to every disk.
Each run served again, or ended with a status that named the missing data or a recovery. The three scripts stay as a test, which was therefore never seen to fail.

The oracle now also requires a revocation that a witness has saved under the signers' predecessors.

| Fresh seeds | Build | Failed |
|---|---|---|
| 20,000 to 21,999 | With the first five fixes | 4: 20628 and 21088 by causes above, 20067 by the open one, and 20874 |
| 22,000 to 24,999 | With those of the stalls | 4: [22448](bugs/joiners-after-a-recovery.md), and three of the harness's |
| From 25,000, stopped after about 15 minutes | a3101e8b | 2, both the harness's |
| From 30,000 and from 31,000, each stopped after 10 minutes on a crowded machine | With all of the above | None |

A run that is stopped does not say how many seeds it has played. No build since 9290ed2d has run 20,000, and new causes still came about once in 1,000 seeds, so more are likely.

## With silent members dropped
On the product of b800b7ea with the closer spacing of blocks, 3 of the seeds 30,000 to 32,999 failed. In 31210 a recovery waits for other admins' signatures, and does not end.
In 31765 and 32401 the oracle says that admins out of office add a node. In both logs that node is a member that had been dropped as silent, and returns after a founding on a certificate of former admins.
The oracle allows such a return only if the kept history has been through the drop. 500 ordinary seeds passed on the same build.

| Seeds | Cause | Change |
|---|---|---|
| 31210 | The product's: [it asked for admins whom it refused](bugs/a-recovery-asked-for-admins-whom-it-refused.md) | The status names the steps for rivals |
| 31765, 32401 | The oracle's. The kept history had dropped the node, under the admins in office, 1 to 2 s before its snapshot. The oracle learnt of drops only from a view with the mark of silence, and here no view that it saw had the mark | It also notes a member that was not leaving, and has lost its slot with no order in between. The kept history must still have been through that epoch. A first version believed the registry's own list, which a second model found too loose |

With only these changes, the three seeds run as before up to that point, and pass. Reading that code showed [a real hole beside them](bugs/another-historys-drop-let-a-node-in.md), which no seed makes, since no simulated admin repeats an `admin set`.

## Seeds 0 to 10,749
They ran on three builds, at about 85 a minute on a crowded machine, so 20,000 were not reached. The first run was stopped by hand, after about 2,500.

| Seeds | Build | Failed | Cause | End |
|---|---|---|---|---|
| From 0 | 9608b876 | 523 | [A restarted node did not save an order](bugs/a-restarted-node-did-not-save-an-order.md) | Fixed |
| | | 1520 | [`status` said to move the last disk away](bugs/status-said-to-move-the-last-disk-away.md) | Fixed |
| | | 2098 | [`--keep` settled nothing](bugs/keep-offered-only-a-node-that-settled-nothing.md) | Fixed |
| | | 2401 | Against rival admins, the admin left only a joiner running, and did not bring a member back when `status` said to | She starts her own side's nodes. The seed had moved by then, so that is not confirmed |
| 2,500 to 5,499 | With the first two fixes, and the signers' rosters | 2724 | [An idle joiner](bugs/an-idle-joiner-kept-the-last-disk-waiting.md) | Fixed |
| 5,500 to 10,749 | With all of those | 8343 | The oracle guessed 3 generations of disk keys where there were 6, and took a disk that it could not open for an empty one | It goes by the views |
| | | 8905 | `status` names the steps for rival admins, and the admin takes none, probably because she wants a side with an undamaged disk. Letting her pick any node did not help: the recovery then heard no view | [Mended](#the-seeds-that-were-left) |
| | | 10072 | `status` offered a stranger to keep, and after the adoption said that it had shown no view. The next choice was still under way after 90 s | [Fixed](#the-seeds-that-were-left) |

400 ordinary seeds passed on the last build.

## The seeds that were left
Of the seeds from 40,000 to 45,186, three failed on 97bbead8. Each of these now has a test that failed before its change.

| Seed | Cause |
|---|---|
| 42658 | [A client went on behind itself](bugs/a-client-went-on-behind-itself.md) |
| 43265 | [`status` hid a step](bugs/status-hid-the-step-for-a-last-member.md) |
| 45186 | [A needless doubt](bugs/a-loss-was-asked-for-unanchored-writes.md) |
| 10072 | [A revoked stranger was offered](bugs/keep-was-offered-a-revoked-stranger.md) |
| 2709 | [A first log refused a revocation](bugs/a-first-log-refused-a-revocation.md) |
| 8905 | The admin's. Against rivals she went on only from an undamaged disk, and there was none. She now stops the node that `status` sets against the registry, and recovers again, as the manual says |

More seeds failed on that commit by the harness's fault:

| Seed | Fault | Change |
|---|---|---|
| 718 | Any view that a node had served with for a second counted as saved. But a node can serve on probation, and must not save that view | The second counts from its first block on that branch |
| 2349 | A client's retry made a lost write again. The node that applied it then counted as remembering it, against a read that had begun before | A write counts only if its version was first applied before the request began |
| 3119, on 207324f9 | Against rivals the admin left a node running that had saved no view, and did not "start the key nodes" as `status` said | She starts those of her side |
| 7280, on 5ef4f15d | Admins restored a member and then handed over. Its return counted as the work of admins out of office | As after a drop, it may return in a history that has been through that order |
| Ordinary 3012, 3509, 3762, and 8840 on 207324f9 | A lone admin's refused `node remove` was in the logbook of those who later recovered. The recovery then waited for a revoked member, as [it must after an abandoned proposal](bugs/a-recovery-from-a-majority-that-was-removed.md) | That admin is a thief, and has another folder |

Two parts of the harness had become too loose:

| Was | Is |
|---|---|
| Where drops were on, any member that vanished without an order counted as dropped, and might return on old papers | That is a violation unless its process had ended or was a stranger. So is a vanishing where drops are off |
| At any "no member that answers", the admin started every node of her side that she had stopped | Only if that line says "bring one back", and only members. The others still return once the recovery has ended, which is the manual's last step against rivals |
