# Rebuilding the registry from the key nodes

## Problem
When most of the registry's disks go back in time, the truth is only on the key nodes: their signed views and their
chains. `recover` had been argued on paper as one step: fence a majority, adopt the newest view and the highest chain.
Writing it showed four gaps. The options below were weighed by argument and by scripted tests, not by measurement.

## A restarted node can't read its own disk
Its disk keys come from the registry, which may have forgotten that the node exists, or that it was revoked.

| Option | Why not, or why |
|---|---|
| Give keys to every attested node during a recovery | A node whose revocation was rolled back would get them |
| Count only nodes that are still running | A power loss, the likeliest cause of a rollback, would be unrecoverable |
| Two steps: adopt the view, then give keys and ask for the chains | Chosen. The view is kept under the platform's key alone |

Both steps are commits, and the rest is what nodes repeat, so a new leader picks a recovery up where it was.

## An empty registry looks like a new cluster
Between the cold start and the first commit of the recovery, nodes could register, and one could claim a new secret.
So `init` writes a first log, and a replica without any log starts in a *blank* state, which registers nobody. It leaves
that state only by adopting a node's view, even when told to accept a loss.

## The highest epoch is not always the newest view
A registry that was rolled back goes on counting epochs as nodes register again, and can pass the true one with a view that
lacks members and bans. Its own view therefore competes only if no node has seen more than it has. Revocations are merged
from every view shown, so picking the wrong one can't undo them.

## Knowing that nothing is lost
The chain with the highest term and height among a majority contains every acknowledged write, if their disks are honest.
Two cases needed more.

- **A wiped disk.** A write is on A and B; A is down, and B is wiped. B and C are a majority, and know nothing of it. So a
  member without a verified state counts as an answer, but not towards the majority.
- **A long chain from an old term.** Comparing heights says that block 1,000 of an ended term covers an anchored block 10
  of a later one. My first rule took a node's word for it when the node knew the anchored head and had a higher tip. The
  test `a_loss_is_accepted_only_when_told_to` then recovered onto the wrong chain without asking: a node can know of a head
  that it never applied. Now a node reports the head that it has *applied*, which its tip must extend. Failing that, the
  tip must be the head itself, or be as high and from a term no earlier than the head's.

The last rule can ask for `--accept-loss` when nothing is lost, if terms went by without a block and no node applied the
head. That is the right way to be wrong.

## A term granted from an old head
A registry that goes back whole by a block or two can grant a term that nodes follow, since only those that heard of the
lost anchors can tell. The simulator's fix for that left one known loss. Working through it on paper gave four, and
scripted tests showed each: the old code resumed without a word.

| Who followed the false term | Now |
|---|---|
| A minority, which applied none of its blocks | The old term's chain wins, and the write is kept |
| A minority, which applied one (the registry carries blocks) | Either chain may have been seen by a client, so it asks for `--accept-loss` |
| A majority only if the silent members did | It waits for them, or for `--accept-loss` |
| A majority, and a node that answers knows of a skipped anchor | A certain loss, so it asks. The old check looked only at the highest anchored block |

Two things were missing on the nodes. Tips alone don't show where chains part, so a node now reports where each earlier term
ends on its chain, found by bisecting its store's history. And a node gave up unapplied blocks on the mere word of a new
term, so a majority could hide a write without storing any false block. The store still has them, and the fence takes them back.

**What nothing can detect.** Take two runs. In both, a majority stores block *b*, and the sequencer S asks to anchor it. In the
first the request is lost and S dies. In the second the registry anchors *b*, S acknowledges the write and dies, and the registry
is rolled back to just before. The registry restarts in both, grants a new term from the block before *b*, and a majority follows.
Every disk and every process but S is now the same in both runs, and S's disk too if its lazily written mark of *b* was lost.
The first run is an ordinary failover, which must go on, so the second goes on too, with or without `recover`.

I weighed asking for `--accept-loss` whenever a member is silent. It would not close that case, as S may answer from the same
disk in both runs, and it would make the flag routine in a large cluster, where it also waives the checks that mean something.

The new doubts can be false, after an honest change of term that the recovery interrupted. With every run forced to end in a
recovery, 8,000 seeds passed, and the simulator's admin did not then accept a loss, so none stayed in doubt.

## A doubt that stays with every member back
One seed in a later 100,000 did stay in doubt (25667). Both of its two members stored blocks 36 to 41 of term 1, while the registry
had no leader. The sequencer lost power. The other member began term 2 from block 35, and applied blocks that the registry
carried. Then `recover` fenced both, and waited for ever.

Now let the registry anchor block 36, the sequencer acknowledge it and lose power before its lazy mark is on disk, and the registry
go back whole. The same disks and processes answer the fence, and a write is lost. To tell the runs apart, the sequencer would have
to sync a mark before each acknowledgement, and its host could still roll that back. So the simulator was wrong to demand
that every recovery end unasked, and `a_minoritys_term_is_taken_unasked_only_if_it_skips_no_possible_write` already demanded the opposite.

Its admin now passes `--accept-loss` after 10 s of that one doubt. A second reader checked what this gives up.

- No invariant reads the flag, and the 40 s for progress stand. `a_loss_breaks_a_promise_even_if_the_admin_has_accepted_it` shows it.
- A registry edited to doubt every recovery broke no invariant in 300 seeds. Now those seeds allow no such doubt, as before, and a longer
  run allows one seed in 20,000 and names it.

## Replay
Other orders name an era and a count of actions, and the registry remembers them. A rollback erases exactly that memory,
so a recorded `recover --accept-loss` could be played again. It carries a challenge from one replica's memory instead.
The new group's number comes from the admin's clock, since a lost disk may name a higher group than any replica knows.

## Resuming from height 0 beside two whole disks
With two of five members left, `--accept-loss` waited 15 s at the view, adopted it, and resumed from the empty log in the next
tick. One timer served both steps, and the survivors had not yet been given their disk keys. Restarting the timer would only
move the race to a disk that takes 16 s to open. Now no loss is accepted while a node that answers has yet to show its disk, and
no recovery ends without a member and a whole state.

## Being told
A flag that is signed before the nodes answer can't be consent to what they show. So a loss that can be named takes a second
order that names it.

| Option | Why not, or why |
|---|---|
| Always two orders | Admins would sign twice to lose nothing |
| A second order whenever the best chain is below the head | An idle cluster anchors an empty block five times a second, so survivors are often a block short |
| Anchors carry the block's version; a second order if the chain is below that | Chosen. It also counts the loss in versions |

## Setting aside
A node can't always tell whether a recovery kept its chain: it may return a week later, and copy. Keeping only the dropped blocks
fails for applied ones, whose older values are compacted away. Files are append-only, so hard links keep a whole state for the
cost of a few dozen system calls. The node always links, and unlinks on proof: the recovered chain reaches the same digest.

The same fault was in the state copy. It breaks up the old state as soon as a peer offers a newer one. If that peer is the last
current node and dies, no whole state is left anywhere, and a loss of minutes becomes the loss of everything. `remove` and `leave`
delete nothing, and end only in an anchor that the remaining members have stored, so they needed no change.

## What the simulator's mistaken admins then found
- A registry that was restored from before a release's revocation gives out one key too few. A node that had tried its `secret`
  file with those never looked again, and told the next recovery that its disk was empty. It now reads the file whenever more keys come.
- A revoked member that still ran was waited for as if it were reading its disk, though it would never get the keys.

## A longer chain from an earlier era
The process test that goes back to a state that was set aside failed once on a loaded machine: the second recovery showed no loss.
The old chain ended at block 6, and the new era had reached only about 5. The check took the highest block that anyone knew to be anchored,
by height alone. That was the old chain's own tip, so the chain was "proven" to hold it. Usually empty blocks carry the new era past the old
height first. Acknowledged writes of the new era could be lost unshown, and a scripted test showed that with every member's disk
from the old era it did not even take `--accept-loss`.

Now a block that an earlier era's chain has applied, or ends in, does not compete for the highest. Nor does a node of this era vouch for an earlier era's
chain, which a majority of old disks can make the best one.

## A shown loss that named too high a version
Seed 5112 at 44e0c8a. Block 157, with version 128, is anchored in term 8. Term 9 begins from it, and acknowledges versions 129 and up in
new blocks from 158. Then every disk goes back to the end of term 8, and the best chain ends in a block 162 with version 132 that was never
anchored. The admins are shown "every write after version 132", but term 9's acknowledged 129 to 132 go too, and those numbers now mean other writes.

The oracle was right, and is unchanged. No better chain was on any disk: what was wrong was the boundary, and the count, that the admins sign.
From format 3 a fenced node reports the version of its last applied block. The loss names that, unless the registry's head is of the tip's own term,
whose blocks are one chain. Resuming from the applied block would make the statement exact, but would throw away blocks that may well have been anchored.
Older formats have no room for the field, and keep the fault.
I also reworded the loss, and the compatibility test refused: that text goes into the replicated record of admin actions, so it stays.
