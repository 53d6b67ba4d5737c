# Restart the registry from untrusted disks

## Problem
Key nodes can distrust their disks because the registry anchors the log. That leaves the registry's own disks, and Raft
is safe only if a replica never forgets a vote or an entry. A host can make it forget both, or run two copies of it.

## Options
| Option | Verdict |
|---|---|
| Believe the disk | A single rollback can take back a revocation or an acknowledged write |
| Keep the identity, and recover its state from peers | A clone then votes twice. Protocols of this kind have also been shown to lose writes |
| One identity for each process | Safe, but nothing survives a power cut |
| **That, and a cold start in which every slot answers** | Safe while only a minority is rolled back or cloned |

A commit is on a majority of disks, so at least one honest disk has it, but nobody knows which. Hence every slot must
answer, and that is the price: after a majority restarts, one dead machine keeps the registry down until an admin
answers for it.

## What the first model corrected
The design was model-checked before any code: 10.7 million states at 3 slots and 5.7 million at 5, safety only.

- One round of answers lost a commit, although only one slot was faulty at a time: it answered, was rolled back, and
  forgot its promise. So everyone is asked again after the last answer.
- A deposed leader could overwrite a learner's log, the last honest copy. So a stored log's rank never falls.
- If any time-out may begin a cold start, one host can end a healthy group. So a probe comes first.
- A probe that ignores joint configurations can leave neither a leader nor a cold start.

[Later models](what-the-models-found.md) added that a process which rejoins the old group must refuse the last step.

## What the implementation corrected
The models make a probe one atomic step. In the code it is a collection of reports of different ages, on a host that
chooses which ones arrive.

The first 9,000 seeded runs (3,000 each at 1, 3 and 5 slots) lost nothing, but three never recovered. Each had clones with
fast clocks, and no group lasted; one run had passed group 1,000. Participants
obeyed any higher number, so the probe protected a healthy group only from an honest coordinator. Now a member leaves
only if it sees no quorum itself, and participants report that an attempt is under way, which holds other coordinators
back. After that, 15,000 seeds at each size pass.

Two details that the design had not foreseen:
- A first voter needs another identity than the one it would have joined under. Otherwise it could enter from a snapshot
  and be elected without the tail of the chosen log.
- A dead slot still gets a voter, which belongs to nobody, so that a quorum stays a majority of all slots.

## Do the tests notice?
Twelve rules were removed, one at a time. The first attempt showed two gaps: no test noticed a promise made before its
sync, and no seed noticed an acknowledgement sent before its sync. The script had read only the disk's first record, and
storms seldom combined slow disks, a power cut and a rollback. Both were mended. Each removal now fails a scripted or
unit test. The seeds alone miss several, such as the rules on promises, whose counter-examples need exact timing.

Removing the rank rule fails only its unit test. The likely reason is that the model's run can't happen here: a leader
admits a learner by committing its identity, which is made after the disk was read, so a deposed leader can't reach it.
That is an argument and not a proof, and the rule costs one comparison, so it stays.

## Measured
Simulated time, in the setting of [raft-library.md](raft-library.md), 500 seeds each.

| | Median | Worst |
|---|---:|---:|
| All five restart, until a leader has committed | 720 ms | 1,485 ms |
| Three restart | 1,170 ms | 1,640 ms |
| One restarts, until it votes | 645 ms | 705 ms |

Three take longer than five, because the survivors must first miss the old voters for 500 ms.
