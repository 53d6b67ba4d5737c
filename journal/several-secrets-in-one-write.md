# Several secrets in one write

## Problem
A certificate and its key, put 150 ms apart, reached a service mismatched five times in ten. Kedge has one log, and a block is stored, applied, backed up and recovered whole.
So a batch that lies in one block is atomic on disk for nothing. The work was in deciding it, and in the places that cut a block into pieces for a client.

## Deciding it
| Option | Verdict |
|---|---|
| Apply each part, and undo them at a refusal | The draft's overlay, usage and packing lists would each need an undo |
| Check the conditions and an estimate of the quota first, then apply each part | The estimate would be a second copy of the quota's rules, with kept versions, the bin and lifetimes. Where it erred, a part would fail alone |
| Split the usual write into `plan` and `push`, and plan every part first | Chosen. Each rule stands once. Only the app's usage is changed while planning, and is put back |

Deletes are planned first, so that a move works at a full quota unless the app keeps its deletes, but versions follow the order given. A delete of a missing secret does nothing, since failing the batch would make a clean-up
impossible to repeat; `if_version` demands that it exist. A receipt must stay small and `Copy`, so it has the last version and a bit for each part, 21 bytes.

A lone delete erases an expired secret even when it answers "not found". A part must not, or a batch that then fails would have erased what a correction of the time could bring back. So those erasures come last.

Over HTTP the names are in the body, which may be read only after the quorum check. So a batch is authorized after its body, and a refusal under a lease first takes a new check, which may bring the role.

## Showing it
- **A watch** cut its replies at 16 KiB or 1,024 changes. Cutting only between blocks could pass the 2 MiB of a frame, since a sweep of expiries fills one block. So nodes note each batch's versions from its receipt, and a reply runs on by at most 99 changes.
- **A read of several pages**, and so a rendered folder of over 1 MiB, reads its pages at different moments. I first overlooked that.

| Option for pages | Verdict |
|---|---|
| Read again until nothing has changed | Never ends in a busy app, even one that uses no batch |
| Mend the pages from a watch | Needs a right that a renderer's role may lack |
| Keep a snapshot for each reader | Memory that clients hold, and pages may come from different nodes |
| One last read, of what batches have written since the first page | Chosen. It costs one round trip, only after several pages. The read starts again if batches wrote more than a page meanwhile |

## Tests
The simulator's `run_with_batches` makes half of the writes batches, under its usual faults. It is a run of its own, so that no existing seed changes. Its batches have no lifetimes.
The lab's workloads have no batches.

A model tester that had not written this sent 3,900 batches through 15 kills, and saw no part in any read or folder. It found three faults:

- When batches overtook a read, I answered 503, which both clients take for "ask the same elsewhere". They did so until their time-outs, for 5 to 10 s, though a new read took 0.1 s. It is now 410, and they start again.
- A 0.4.0 agent in front of a new cluster tore 147 of 175 reads of 2.9 MB, and 88 of 503 looks at its folder. I had reasoned that an old server has no batches. That became an upgrade step.
- `restore --app` puts secrets back one at a time, so a reader sees a mixed pair meanwhile. A backup does not record which secrets were written together. See below.

One of its runs hung without a stack, and five more did not; it may have been its own script.

## Putting pairs back
`restore --app` and `rollback` wrote each secret alone. Neither a backup nor a history says which secrets belong together.

| Option | Verdict |
|---|---|
| Record each batch in its secrets' records | A stored format for it, and nothing for pairs that were put one by one |
| Group by consecutive old versions | Unrelated writes are consecutive too, so a busy app is one long run with no place to cut |
| Every 100 names in order | Cuts a pair whenever an odd number of names comes before it |
| Cut where neighbours' names have least in common | Chosen. A cut inside a prefix means that the whole window, and the name after it, had that prefix. So what fits is never cut |

A part whose condition fails is taken out and the rest are sent again. Reading the whole group again would let a few busy secrets starve the other 90.
A refusal for quota fails the group, since writing what fits would leave half a pair for good. A batch can't hide or undelete, so those stay single.
