# Two recoveries shared their tokens and proposals

**Found by** a model, by reading where eras are compared, and then shown on real processes.

**How it showed.** One snapshot was put back twice, and two admins each accepted the loss. A token that `revoke-self` had ended between the two read secrets again, although the cluster had witnesses. A rule test then showed that a proposal which was withdrawn between two such recoveries counted again too.

**Cause.** A recovery ends tokens and proposals by raising the era. It goes above every era that it hears of, but did not ask the witnesses' note. And without witnesses, two recoveries from the same disks begin the same era whatever they ask.

| Option | Verdict |
|---|---|
| **Count the note's era** | Chosen. It needs no format, and a recovery serves nothing before the witnesses have its era |
| Put the last recovery's branch into the series | Chance makes that unique. But servers of 0.7.0 compute the series too, so it needs format 8, and the raise would then end every token of a cluster that was ever recovered |
| **Note that branch in the view, from format 8** | Chosen. The series and each order's basis have it, and the raise changes neither |
| Name the branch in each order | A new field in every proposal, where the basis does the same |

**Cost.** Up to 11 bytes in the view. Without witnesses the fix needs the raise. A proposal that lapses in this way is refused as outdated, and not as lapsed.

**Tests.** `a_recovery_begins_a_later_era_than_the_witnesses_know_of`, `two_recoveries_that_begin_one_era_share_no_token_and_no_proposal`, and `the_raise_ends_no_token_and_no_proposal_of_a_cluster_that_was_recovered`.
