# What is left under the trust model's limits, and why

Model testers read each limit against the code, to see whether it is a bug that was written down. Three were, and have their own files:
[disk keys](former-admin-opens-a-new-node.md), [leases](first-root-signs-leases.md) and [named keys at a frozen node](frozen-node-named-keys.md). These stay.

| Limit | Why no fix removes it |
|---|---|
| An outage of the registry stops the service | A node that is cut off can't tell an outage from its own revocation. To stop in 10 s in the one case, it must stop in the other |
| A snapshot that is resumed twice | Both copies have the same keys and state, and give the same messages. No peer can tell them from one process whose messages are repeated |
| An old disk opens with the keys of its time | The disk, the executable and those keys are all that the old cluster was. Replaying them is a run that was once right, and no later order is in it |
| A present replica's host can help former ones | Not shown to be inherent. That replica's own memory of who has left is a file too. It would need its log under a guard, and a way to begin from an empty disk that the former ones can't use |
| The first root opens copies of the audit trail | Not inherent. They hold names and no values, and a guard protects nothing outside an enclave. Keys from later roots would, but a lost root would then lose the trail |
| What was sent before a revocation arrives after it | The receiver has no clock, and the sender has already sent |
| Hosts hold cluster time back, or push it ahead | See [cluster time](../../docs/time.md#limits). Every server's clock is its host's |
| 4,096 derives at a frozen node | See its file. The test `known_issue_a_node_that_hears_no_news_derives_for_a_client_that_claims_a_lease` shows it |
| A plain client can't tell a revoked node | Unmodified TLS has no proof of freshness, so some window is inherent. Its length is a choice. With a day in place of 30, replicas' clocks that are a day slow would lock every client out. `root replace` ends it for the clients that move |
| A root's former holders can vouch for a node to that root's clients | They have all that the registry had. A client can only learn of a later root from someone whom it trusts, which is `repoint`. Certificates from before format 3 have no near end, so for those only the move helps |
| Your own CA's certificates name no master secret | After every folder has gone back, the cluster is one that is starting for the first time. Only something outside it can remember |
| Everything is rolled back at once | That is a restart at that moment |

## Smaller things that were looked at, and left
- **A paper outlives its proposal.** Enough signatures on a machine, an issuer or a release are that paper, also if the proposal has lapsed. Papers must be good while the registry is down. `withdraw` revokes them, and `admin set` ends them.
- **A certifier chooses a certificate's lifetime,** so dismissing it ends only renewals. The admin log names each certificate, to be revoked, and `root retire` ends them all.
- **A new generation's seed passes through the registry** under generation 0, as every carried block does. Reading it takes a broken node and a replica, which is outside the model.
- **Keys can reach swap.** A server warns. Refusing to start would stop only honest hosts: a hostile one turns swap on later.
- **The default audience is `kedge`,** so two clusters with the same issuer and mappings take each other's tokens. Changing it would lock out every pod that follows the manual, at the next `ca add-issuer`.
- **A delegate's profile never learns later admins.** By reading, after dozens of `admin set`s it may fail to vet a new replica, until it gets a copy of `replicas-….pem`.
