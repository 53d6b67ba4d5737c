# Late news spoilt a plain recovery

**Found by** a model that checked its record of clients' requests under random faults, on real processes.

**How it showed.** One key node was cut off for 2 s, while the replicas were killed and started from snapshots. It then got the old replicas' last answers, and the new ones' answer to a round from before those. A plain `recover` lost nothing, but running agents were locked out. If the snapshots lacked a revocation, `recover` failed with "more than one history".

**Cause.** An answer was checked only against what the node knew when its round began. That is right for asking whether the registry is *behind*, since newer news may overtake an answer. It is wrong for asking whether its history has *parted* from something. So the node took the cold start's view while it remembered more. The old branch's stored height then passed for an anchor of the new one, and that view was saved over the true one.

The mirror image was found by reading. With the new branch's view already taken, a late answer of the old branch, or of a rival one, was merged as if its numbers were the new branch's. Notices had that guard, and answers did not.

**Fix.** A view's descent is checked against all that the node knows by now. An answer that is not of the view's branch counts for nothing, and the node asks again.

| Not chosen | Why |
|---|---|
| Check everything against the present memory | Every answer that the tree overtakes would look like a rollback |
| Only keep the view from being saved | The node would still serve on a branch that lacks what it remembers |
| Close all open rounds at a change of branch | It covers the mirror image alone |

**Cost.** No format. At a change of branch a node may need one more round.

**Tests.** `crates/node/tests/rules/branches/late_news.rs`.
