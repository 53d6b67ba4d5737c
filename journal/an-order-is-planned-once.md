# An order is planned once

**Problem.** Four functions judged an admin's order. `check_order` had its signers and its age, `scrutinize` had the checks that came with format 4,
`outlook` made its preview and its *basis* (a digest of what it would replace), and `act` checked more while it changed the state. Six more matches
said who may give it, and when. Each had its own list of orders, and most ended in a wildcard arm. A review found three results:

- One wildcard arm let [three kinds of order through without a basis](bugs/an-order-without-a-basis.md).
- The preview knew none of `act`'s checks. Admins could collect every signature for an order that could never pass.
- `act` promised to change nothing if it failed, and only care kept that true.

**Options.**

| Design | For | Against |
|---|---|---|
| Apply the order to a copy of the state, and keep the copy if it passes | Least code, and the preview is exact | The state has the admin log's newest volumes and up to 4 MiB of carried blocks. A storm has a thousand revocations a second. Not measured |
| A plan that is only a list of changes to the view | Commit is one loop | Evictions and disk guards depend on the view that the earlier changes leave, so the planner would need a copy after all. Withdrawals, the time and recoveries are not in the view |
| **A plan of steps that can't fail**, made from `&State` | The compiler keeps checks and changes apart | Fourteen kinds of step |

**Chosen.** The third. Each family of orders has a file in `registry/src/state/orders/`, with one function for each order. It says what the order
replaces and takes away, checks it, and returns its steps. The preview, the replica that takes the order, and the log all call it. `admin/terms.rs` is one
table of who may give each order, when, and whether it needs a basis. Clippy denies wildcard arms in both places.

From format 5 the preview carries the plan's refusal, so `proposal show` says that the registry would refuse a proposal. It supposes that every admin signs.

Three checks stay outside the plan, because the log can't repeat them: whether the registry can spare a replica now, whether every server reads a format,
and whether a CA's renewers are the registry's own. They need one replica's links, or the trust root.

**Keeping format 4 the same.** Replicas of 0.4.0 and of this release apply one log, so no order may change its effect. Before the change I ran the registry's
285 rule tests at format 4, and recorded each order's snapshot, its command, and the hash of the next snapshot. That gave 759 different cases of 21 kinds.
The new code gave the same hash in all. Those tests order no role, share, rate, retired generation or raise. `registry/src/compatibility.rs` has 0.4.0's own recordings.

**Wrong guess.** I took `act`'s comment at its word. A withdrawal with several signers, of whom a later one has withdrawn the proposal already, is refused,
and yet counts for the earlier signers. So a plan can have both steps and a refusal. No command makes such an order, but a replica that differed would diverge.
`a_withdrawal_that_one_signer_repeats_counts_for_the_signers_before` holds it.

**Lines.** The review expected 400 fewer. Together with [the deletion of the old formats](one-format-in-the-registry.md), the registry's source lost 1,661 lines and gained 1,845,
so it grew by 184. Thirteen files each have their imports, and the table names every order where `matches!` named a few.

**Cost.** The replica that takes an order now plans it too, once for each time that it sends it on. Before, it repeated the cheaper checks at every poll. Not timed.
