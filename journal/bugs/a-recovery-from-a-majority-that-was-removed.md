# A recovery went on from a majority that never heard of its removal

**Symptom.** On [real processes](../drops-and-joins-on-real-processes.md), four of seven key nodes were killed. Only then did the admin order
`node minimum 3 --drop-silent`. The other three went on, and acknowledged writes. They were then killed, the registry's disks were emptied, and the four were started.
`recover --accept-empty` ended with exit code 0 and showed no loss. Eight gets and 29 listings then gave older values than had been acknowledged.
When the three returned, they stopped the cluster. With `node remove` for the four in place of that order, the same happened.

**Cause.** A recovery waited for a silent minority only if the view that it was shown had a floor. The four had stored nothing since before the order, so their view has none.
They are a majority of the members that they remember, and nothing that the recovery hears says otherwise.

**Wrong guess.** It was first listed as a limit of two orders. Reading the rule again showed more ways, and for the first two the view alone has all that it takes:

- An issuer removes its dead nodes, without `--drop-silent`.
- Some nodes leave in good order, and others are silent. Their view says who is leaving, and the recovery counted those as members.
- One admin revokes the silent nodes, which then leave.
- The removed need not be a majority. Of nine, four removed and two silent are enough, since three are a majority of the rest.

**Options.**

| Option | Verdict |
|---|---|
| Let the order count only once a majority has saved it | It could then not end an outage |
| Have every recovery wait for all members, or for `--accept-loss` | Any one dead node would need that flag. Admins would learn to give it always, and each use makes strangers |
| Treat the logbook's last epoch as a silent node's objection | Epochs also rise in the registry alone, so a recovery that hears every node would ask to accept a loss |
| Note each removed node for ever | An autoscaler's list has no end, and nodes join again |
| Put what the logbook knows in the signed order, and have a signer who knows more draft it anew, as for foundings | Two admins have seldom seen the same epoch last, so many recoveries would take a second round. Comparing only the members misses a cluster that grew and shrank back |
| Note the last members seen, and each signed order until a status shows its effect. Send that beside the order | Chosen. It is as large as one list of members. Each signer adds her own to the proposal, and signs it |

**Fix.** One rule replaces the one for drops: a recovery waits while the unheard nodes could be a quorum of what may be left, in its own view or in a later one that a signer has seen.
Joiners now count among the unheard in every cluster, so from format 5 only a block made after a joiner's admission promotes it, with or without drops.

**The first version trusted the file.** I reasoned that what can only make a recovery wait needs no signature, and each signer merged it into her logbook. A second model read it, and saw that the file's carrier could strip it,
or plant an entry that never expires or is too large to send, which locks that admin out of every later recovery. Now each signature needs its signer's signed account of that order, nobody saves another's, and `--accept-loss` does without accounts that are too large.

A third reader saw that only a draft at format 5 carries accounts, and that an emptied registry shows the format at which its cluster began. So a drafter who had missed the raise would have dropped the middle signers' knowledge. A signer who knows a later format now drafts anew.

**A folder that can't be written** at first only drew a warning, which left the wrong answer in place. Such an order is now refused. A revocation still goes through, since it must never wait: its signer then counts as one who does not know.

**Cost.** A cluster with an issuer now needs `--accept-loss` once more than half of its minimum are dead, as one with `--drop-silent` did. An abandoned proposal to remove nodes counts until the next recovery.
The last signer could leave the others' knowledge out, which gives no more than the old behaviour.

**What no design removes.** Suppose that no node which is heard has saved the change, the registry has lost it, and no signer has signed it or seen a status since.
Take a second run, in which nobody was removed: the three died at the same moment as the four, and the registry was emptied. Every disk, folder and message that the recovery can read is the same in both.
In the second the four have every write, and a recovery must go on without a dead minority. So it goes on in the first. A node that leaves by itself could note that before it asks, but its host can roll that note back.

**Tests.** In the simulator's `dropping.rs`, `a_recovery_does_not_go_on_from_a_majority_that_its_signers_have_ousted` and the two after it, and for the limit `known_issue_a_recovery_goes_on_from_a_majority_whose_removal_no_signer_knows_of`.
The registry's `a_recovery_does_not_go_on_from_a_majority_that_its_issuer_has_removed`. On real processes, `a_recovery_waits_for_the_rest_if_any_signer_has_signed_the_majoritys_removal`.
