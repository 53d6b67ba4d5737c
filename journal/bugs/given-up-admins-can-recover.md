# Admins whose `admin set` was given up can still order a recovery

**Found by** a model tester of recoveries.

**How it showed.** An accepted loss gave up the `admin set` that had added an admin. Later two nodes were off, and that admin alone ran `recover --accept-loss` and agreed to the loss. Acknowledged writes were gone.

**Cause.** A registry that went back must take `recover` from admins whom it has forgotten. So any signed line that goes on from the present admins counts, and nothing notes that a loss has ended one. That loss may never have heard of it.

Two forms of a fix were landed, and both were undone. Each stopped the steps above on real processes. Each also made clusters unrecoverable without any given-up admin acting, which is worse.

## The first form (74699eb6)
A loss that the admins in office accept ended every line that did not show that it was made afterwards. A new set showed that by eleven bits of the loss's epoch in its generation, which its predecessors sign.
A registry that served refused such an order. One in doubt took it, and the recovery judged by the view that it would adopt. A model tester found within twenty minutes:

| Find | Cause | Also without the fix |
|---|---|---|
| The given-up admin signed a further set with the loss's bits | Any set of the line could show the date | There is no guard |
| She recovered when only her node ran | Going back to a node's state put her in office before her order was judged | Yes |
| Her node first returned during a later recovery, and its history won against two of three | It had the newer admins | Yes |
| The admin in office could not recover an empty registry | Her profile kept the given-up set | Yes, but there the given-up admin can |
| Only the registry went back, and `recover` asked for an admin who had left | The command believed that registry's loss | No |

## The second form (69553e6a)
Only the first unknown set could show the date. Given-up admins came back only after those in office had accepted a loss in that recovery. Their history was no newer than the one whose loss had ended them. A profile moved the set aside once a serving registry showed the loss.
A second model tester found as quickly:

| Find | Cause |
|---|---|
| A *former* admin's `--accept-loss` on old copies outranked the true registry. The true admin's recovery waited for her, or lost every write since the `admin set` | To every server that is the same as a loss that gave up the later admins. I had seen this case, and judged it too rare |
| One `admin list` at a cluster that had gone back made the profile forget the true admins | "It serves" does not show that a registry is the true one |
| On an upgraded cluster's empty registry, neither set of admins could recover | The earlier order's signers were kept only at format 4, and such a registry has its first format |

## What a next try needs
Two sets of admins each have a history that does not know the other's, and nothing on any disk says which is meant. Every rule that picks one is wrong in the mirrored accident. So the admins must say it: an order that names the history to keep, and the admins who then rule,
[as for rival admins](rival-admins-left-no-way-on.md). The same order would let a history that a loss kept win against silent nodes that outvote it. And a profile must keep every line that it has seen, and offer each, instead of guessing at one.

The simulator found none of this in 16,500 seeds. Its admins are one line, hold every key, have no profiles, and former ones never run `recover`.

**Weighed and not tried.** A loss that lists the lines it heard of: it often hears of none. A count of losses as the date: two histories with one loss each look alike. Refusing given-up admins' papers: a node that joined under them may have the only copy of the data.

**Fix.** [Foundings](../foundings.md). Each `admin set` names the founding under which it was made, and only the first unknown set's number counts. Unlike the second form, no founding overrules a state that does not obey its admins: the recovery waits, and the true admins stop the other side's nodes.

**Tests.** `registry/tests/rules/given_up.rs`, `a_former_admins_founding_on_old_copies_does_not_take_the_true_registry` in `foundings.rs` there, and `an_admin_whose_handover_a_loss_gave_up_recovers_and_her_heir_does_not` in `kedge/tests/recover.rs`.
