# One admin cuts off, and the threshold destroys

## The problem

A revocation needs one admin, since a theft can't wait for a second signature. In 0.1.0 it was also for good, and took the
node's slot. So with a threshold of two, one admin could end an app's keys with `app revoke`, lose acknowledged writes by
revoking the three of five nodes that had them, or lose the master secret with `platform revoke-issuer`. Each was shown on
real processes. The admin log kept 4,096 orders, so the same admin could then push out the evidence.

## Options

These were weighed on paper.

| Option | Why not |
|---|---|
| Refuse a revocation that would cost the majority | The day that most nodes are stolen is the day that it must work |
| Make large revocations need the threshold | Three small ones make a large one |
| A revocation that lapses unless the threshold confirms it | Hosts control the clock that would let the thief back in |
| **Every revocation can be undone, and loses nothing** | Chosen |

A revoked member keeps its slot without a process, as a revoked release's already did. Leaving it there for ever would eat
the margin, so it is marked as leaving, and goes in an anchor that shows the rest to hold the data. That stops at
`min_nodes`, the same bound as for a node that leaves by itself. Otherwise one admin could shrink the majority to one
machine, and wait for its disk to fail.

## Merging views once revocations can be undone

A recovery adds to the newest view the revocations of all the others, which was a union. With undoing, a union brings back
whatever a lagging node still has.

| Order the words by | Fails when |
|---|---|
| Epoch, or a counter for each subject | A registry that was rolled back counts again, and its new revocation loses to an old restoration |
| A tag for each revocation, which the restoration names | A subject is revoked twice: the first tag is never named, and a node takes the honest registry for a fork |
| The admin's clock | One admin dates a revocation at the end of time |
| **Cluster time, moved on past the last word** | It stands still during a recovery, so what is said then is said again after each adoption |

Clients have no tombstones, or one admin could fill the table for good. Each app's table keeps the time of its last
restoration, and takes no older entry from another view. The price: if a fork revoked one client, and the adopted history
later restored another of the same app, the merge drops the first. The manual already says to repeat recent revocations.

A property test asks that each view keeps the revocations of all before it. Thinking it through found two false alarms in
the first draft, both from entries whose expiry had changed. Either would have stopped a rebooted node.

## What else one admin could do

- **Make every proposal lapse**, his own removal among them, since an order lapsed after 1,024 others. Now only orders of
  the threshold count.
- **Revoke the running release** and wait for the replicas to restart: they refused each other, so no restoration could
  ever commit. A replica now accepts its own release. It is no safer for refusing a copy of itself.
- **Swell the view** with made-up nodes, issuers or releases; each release also adds a generation of keys. They are capped.
- **Sign as the registry**, since each admin's profile holds its root. That remains, and the trust model says so.

## Where the admin log lives

| Option | Cost |
|---|---|
| All in the registry's state | About 200 bytes an order in every snapshot, which is one message of at most 64 MiB: 330,000 orders stop the registry |
| In the key nodes' data | It would survive a lost registry, but admins have no way to read that data, and the log is needed most when the nodes are revoked |
| **Files on the replicas, named by hashes in the state** | About 40 bytes of state for each thousand orders. Lost if every replica's disk is |

## Destruction

Only an app can be destroyed; a node's slot goes by `node remove`, which loses nothing. A timer that completes the order
would hand the decision to the hosts, so the threshold signs twice, and the second order must find the wait over by both
the cluster's clock and its own.
