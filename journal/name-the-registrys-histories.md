# Names for the registry's histories

## Problem
A registry that went back gave out its epochs and terms again, and everyone took "higher" for "descends from". Three rounds of special cases in the
recovery (`is_retold`, `skipped_head`, `sure_version`) each closed one way for the false history to overtake the true one, and testers found the next.

## Design
The registry's history can fork only where a new group starts. So that is where it gets a name.

| Part | Rule |
|---|---|
| Branch | A group's first command leaps epoch and term by two random amounts below 2^32, and appends to the view where the history stood. Nothing is confirmed or proposed before it |
| Descent | What a node remembers is compared with the end of *its own* branch, by the old `is_behind`. An epoch that falls in a gap is of another history |
| Objection | A node sends what it remembers. The registry checks that, commits it, and is closed until a recovery |
| Probation | Until a majority stores a block of the new term, the registry carries no block, keeps the view from before, and notes who signed each revocation |
| Evidence | A recovery reasons only from anchored blocks. Terms are unique, so a term names one chain |
| Clients | Nothing is read or written under a lease of an earlier branch. On a leap the library sends its highest version, which the branch's end must cover |

A model wrote the first design and a rough prototype, which passed 20 of 29 cases. These points changed on the way.

- **The objection is not the node's refusal.** The prototype stopped the cluster while any member reported `RegistryRolledBack`. A host can cause that refusal with a wrong
  `genesis-….pem`, so one host could have stopped all. And a node that a recovery had already answered went on reporting it for a round. An objection now carries a mark that the registry itself finds dropped.
- **It is committed.** Otherwise the old values came back whenever the objector crashed. Only a recovery ends it. Revoking the objector does not, since one admin could then bury the evidence.
- **Joiners object too.** A tester grew a cluster after the snapshot. All who knew better were then joiners of the old view.
- **A recovery does not clear the branches.** Without them, the era of another recovery can't be told from one that this history passed through, and its writes would be dropped unasked.
- **A branch notes the term and the head's hash,** not only the height. A snapshot may hold log entries that were never committed in the lost future.
- **The raise makes a branch without probation,** so that it costs clients one change of term and no refusals.
- **Two histories can share one view.** The lost future may have only writes, and no epoch of its own. So chains are compared by what each loses, and not only by the view that they belong to.
- **A client's version is ambiguous under an old lease.** A node that runs through a cold start could give a client a version of the new branch, which would then seem lost. Hence the refusal of old leases, also of a write that was under way.

The simulator's new disasters, which another model wrote from the promises alone, then found four more.

- **A higher era is no descendant either.** The cluster can go back to before a recovery and serve on. So a recovery ends only the branches in its own list.
- **An objector may be unable to show what it objected with.** Its mark is evidence by itself.
- **A lost branch's term is the higher one half the time.** Its stored blocks stayed a node's tip and took every ack, so writes stopped for good. A node now drops them once it has checked its disk.
- **An adoption waited for a disk that only it could unlock.** Only the last step waits for disks now.

A test of the project found that a recovery cut off writes which were anchored long before, since the disks had gone back to just before their marks. The registry now remembers where its last 256 terms ended.

## What no design removes
**The registry and some key nodes go back.** In one run, B and C store a write while A is down. The registry and B go back, and start with A. In another, nothing was written and C
is merely down. Each running server has the same disk and gets the same messages in both runs, so both serve or both wait. The second must serve: it is a restart with one node of three down.
With n members, a write on w, r heard and f rolled back, noticing needs r + w − n > f. To cover any minority, r must be all but all of them. I checked the argument for a way round: clocks are the hosts', the authority keeps no state, and a
client that has seen the write is outside the premise. Such a client does notice.

**A node returns to a higher era that never knew its branch.** I first listed this here: either the admins accepted the loss of silent nodes like this one, or the cluster went back and forth, and only time
tells the two apart. That holds only for a node that was silent while they did. [Every other now objects](bugs/a-late-node-gave-up-unasked.md), and that one [went by the clocks](bugs/a-loss-covered-later-writes.md) until [foundings](foundings.md) made it a stranger.

**Everything goes back.** That is a restart at that moment.

**Former admins, with hosts that go back to their time.** That is their never having left. A running client refuses their plain `recover` if it has seen later writes, but they can accept a loss.

**A block that was stored, and marked as anchored on no surviving disk,** looks like one that a failover dropped. So [no write is acknowledged before one disk has that mark](bugs/the-last-write-before-a-power-loss.md).

## Cost
| What | Cost |
|---|---|
| A cold start | One more commit and a new term. Reads and writes wait for that term's first block. Not timed |
| Clients of 0.3.0 and before | Their reads and writes fail after a cold start until their next renewal, at most 2 s. Derives go on |
| Orders after a cold start | All but revocations, restorations, removals and `recover` wait for a majority of key nodes |
| The view | About 80 bytes for each cold start and recovery, for good. Dropping old ones would let hosts hide a rollback behind many restarts |
| A true objection | Stops the whole cluster until `recover`, where one node used to refuse alone |
| Chance | Two groups pick overlapping epochs with odds of about the number of epochs in a branch to 2^32 |
