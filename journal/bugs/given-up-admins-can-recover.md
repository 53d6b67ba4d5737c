# Admins whose `admin set` was given up could still order a recovery

**Found by** a model tester of recoveries.

**How it showed.** An accepted loss gave up the `admin set` that had added an admin. Later two nodes were off, and that admin alone ran `recover --accept-loss` and agreed to the loss. Acknowledged writes were gone.

**Cause.** A registry that went back must take `recover` from admins whom it has forgotten. So any signed line that went on from the present admins counted, and nothing noted that a loss had ended one. That loss may never have heard of it.

**Fix.** A loss that the admins in office accept ends every line that does not show that it was made afterwards. A new set shows that by eleven bits of the loss's epoch, in the top of its generation, which its predecessors sign.
- A registry that serves refuses such an order. One in doubt takes it, since its own disks may be the dropped history's. The recovery then judges by the view that it would adopt, before it adopts anything.
- The choice between two histories compares generations without those bits. A cluster that never accepted a loss runs no new rule.
- A loss that forgotten admins order ends nothing. They would lock themselves out, and the former admins' keys should be gone.

**What a model tester found in the first form,** within twenty minutes, all on real processes:
| Find | Cause | Now |
|---|---|---|
| The given-up admin signed a further set with the loss's bits | Any set of the line could show the date | Only the first that the view lacks, or one that it has |
| She recovered alone when only her node ran | Going back to a node's state put her in office before her order was judged | The admins in office must have accepted a loss in that recovery. It keeps their signers when her order takes over |
| Her node first returned during a later recovery, and its history won against two of three | It had the newer admins | Against the history whose loss ended them they are no newer, so writes and votes decide |
| The admin in office could not recover an empty registry, and now nobody else could | Her profile kept the given-up set | It moves that set aside when a serving registry, or her own recovery, shows the loss |
| Only the registry went back, and `recover` asked for an admin who had left | The command believed that registry's loss | It does so only if the registry is not in doubt, or has said that the signers were given up |

I did not let a given-up history simply lose. One node from a drill with `--accept-loss` on old copies would then outrank the true majority.

**What I weighed and dropped.**
- *The loss lists the lines that it heard of.* It often hears of none.
- *No date, and a node must vouch for the heirs.* Then one loss at any time would lock out the next admins whenever every server goes back to before them.
- *A count of losses as the date.* Two histories with one loss each have the same count, and the given-up admins pass. A name errs towards waiting.
- *Dating a repeat too.* It would be another set, whose guard opens no disk of the first, so a state that was set aside could not be put back. The command repeats the very set that its profile has noted.
- *Refusing their papers too.* A node that joined under them may have the only copy of what the recovery keeps, and gets its slot only afterwards.

**Cost.** Format 4: a byte for each branch, and earlier signers while a recovery runs. To put back a state with a given-up `admin set`, the admins in office run `recover` first, and then its own. If every server goes back to before both a set and the loss that it names, and knows of an earlier loss,
only the former admins can recover. So too for a repeated set. The simulator's admins needed that in about one seed in 300.

**What stays.** Given-up admins can certify nodes, and can stop a registry that is in doubt until the admins in office run `recover`. A given-up node that first returns during a recovery still counts as a second history. If most nodes are such, they outvote the loss, with or without an `admin set`. Counting them as silent would mend that where the registry knows the loss; I had no time left to try it.

**Tests.** `registry/tests/rules/given_up.rs`, with four expected failures, and `an_admin_whom_a_loss_gave_up_…` and `a_registry_from_between_two_losses_…` in `kedge/tests/recover.rs`. On real processes, the tester's steps lost an acknowledged write before the fix, and none after it.
