# What is left under the trust model's limits, and why

Model testers read each limit against the code, to see whether it is a bug that was written down. Those that were have their own files:
[disk keys](former-admin-opens-a-new-node.md), [leases](first-root-signs-leases.md), [named keys at a frozen node](frozen-node-named-keys.md),
[nodes' certificates](node-certificates-last-a-month.md) and [a second secret](certificate-that-names-no-secret.md). These stay.

| Limit | Why no fix removes it | Expected failure |
|---|---|---|
| An outage of the registry stops the service | A node that is cut off can't tell an outage from its own revocation. To stop in 10 s in the one case, it must stop in the other | |
| A snapshot that is resumed twice | Both copies have the same keys and state, and give the same messages. No peer can tell them from one process whose messages are repeated | |
| An old disk opens with the keys of its time | The disk, the executable and those keys are all that the old cluster was. Replaying them is a run that was once right, and no later order is in it. Rewriting the disk does not help against a host that has kept a copy. On one that has not, every segment is rewritten within about a week | `…the_keys_of_its_time_open_a_copy_of_a_disk` |
| A present replica's host can help former ones | See below | |
| The first root opens copies of the audit trail | Not inherent, but a trade. A guard is public, and protects nothing outside an enclave, so the keys would have to come from a later root. A rollback of the registry can lose such a root, or make two of one number. The trail could then not be read, and a node would clear its files away as scrap. It has names and no values, so we keep it readable. See below | `…the_first_root_opens_later_audit_records` |
| What was sent before a revocation arrives after it | The receiver has no clock, and the sender has already sent | |
| Hosts hold cluster time back, or push it ahead | See [its limits](limits-of-time.md). Every server's clock is its host's | In the registry's `time` |
| 4,096 derives at a frozen node | See its file | `…a_node_that_hears_no_news_derives_for_a_client_that_claims_a_lease` |
| A broken enclave knows the master secret | No message makes a machine that runs other code forget, and derived keys must never change. So only new keys help | |
| A plain client can't tell a revoked node for two days | It asks nobody but that node, which can repeat all that it showed before its revocation. Only the certificate's end stops that, and it must leave room for clocks | `…a_revoked_nodes_certificate_is_good_for_two_days` |
| A root's former holders can vouch for a node to that root's clients | They have all that the registry had. A client can only learn of a later root from someone whom it trusts, which is `repoint`. Certificates from before format 3 have no near end, so for those only the move helps | |
| A plain client of your own CA can get a second secret's keys | After every folder has gone back, the cluster is one that is starting for the first time. Only something outside it can remember, and such a client keeps nothing | `…a_plain_client_of_your_own_ca_gets_keys_of_a_second_secret` |
| A dismissed certifier's certificates last 90 days | The key of a job is replaced, or that of a thief. The registry has seen the same orders in both runs, and the same certificates are in use. To end them in the second is to cut off every client in the first, on one admin's order. Only the admins know which it is, and `app revoke --serial` and `root retire` say so | `…a_dismissed_certifiers_certificates_last_for_90_days` |
| A mistyped name passes where a key file certifies | A copy of that file certifies any name, and tells nobody. So an unknown name may be a slip, or the very client that is to go, and the command must succeed for that | `…a_mistyped_revocation_only_warns_where_a_key_file_certifies` |
| A rollback is not noticed while all who know better are off | Those who run are in a state that they once rightly had, with the same nodes down. A cluster must serve with a minority of its nodes down, so they serve in both runs | `…a_rollback_is_not_noticed_while_every_node_that_knows_better_is_off` |
| Everything is rolled back at once | That is a restart at that moment | In the registry's `branches` |

## Can former admins read later data?
This is an argument from the code, and no run. Later data is under a guard, and a node has that key only while it hears nobody but replicas that the guard admits.

With Kedge's own code on every replica, they can't. A present replica whose host rolls it back obeys them again, so they can add a CA of their own there. That history has no guard.
They can give it the same guard by replaying the true change of admins, whose signatures are public. But then they are no admins in it, and its head is not the
one on the node's disk. Only a recovery joins the two, and that goes by the newer admins.

With other code under a former replica's key they can, by reading. The stand-in enclave lets whoever has that key run anything. A present replica that is rolled back to their
time takes any state from them, and the guard admits it. It can't refuse: that replica once rightly followed them, and knows of nothing later. A node could
instead need a majority of the guard's replicas to agree on each view, which is a protocol for broken replicas. The model has none, and real hardware would have none. So destroy a former replica's key.

## Audit keys from a later root
This was [fixed later](the-first-root-opened-later-records.md). What follows is the earlier view.

This is the one limit here that has no proof, and no fix was built. It discloses names, in the trail and in the admin log, and loses or falsifies nothing. A fix needs all of these:

- The keys come from the replica's driver, which alone opens later roots. They reach nodes and auditors in new fields.
- A batch names its root as well as its generation, since two histories can each have a root of one number.
- A node keeps the files that it can't open, within its room, and `verify` tells them from damaged ones.
- A replica that has yet to get the newest root admits no node, or admits it under an old key.

The third is where it would cost something: whoever rolls the registry back past a root would make the records since then unreadable, and that is when they are needed.

## Defaults that were looked at, and left
| Default | Why it stays |
|---|---|
| `init` without `--admin` makes every key, and `platform issue` without `--key` puts one in the folder | That is the documented way for one admin, whose folders must run as they are. A cluster with `--admin` and a threshold refuses to make a machine's key |
| One `--registry` is taken | It is no default: three must be left out. Drills use it, and `init` says what it costs |
| `keys destroy --wait 0s` is taken from any writer | It takes that option, and the same certificate can erase every secret of its app at once. A role without the right to manage keys can't. The default is 7 days, and it takes a second request. A least wait that admins set would be a new setting |
| `app revoke APP` asks only at a terminal | It loses nothing, and the threshold undoes it. In an emergency a script must be able to. An `--instance` that is empty is refused, and never means the whole app |
| An issuer's node does not leave on SIGTERM unless asked | With that default a restart, as in an upgrade, would remove the node, and after an `admin set` it could not come back. The install guide asks for it where nodes are spare |
| `delete` erases a history unasked | That is what it is documented to do, and scripts lean on it. Vault's delete hides |
| No backup is taken, and nothing exports the audit trail | Only the operator has a place for either. `status` names a missing backup |
| A derive uses generation 0 | Derived keys must never change |
| A certificate without a role has all of its app's rights | So have those of earlier releases, and it gets nothing of another app's |
| A put without `ttl` removes the lifetime, and a plain write has no `Idempotency-Key` | A put replaces the whole secret, and only a client knows that two requests are one |
| Rendered files stay after a revocation | That host has had the values. Removing them would hide nothing, and would let one admin destroy something |
| Metrics have no credential | They have no secret's name or value, and no key. An app's id confirms a guess at its name, which is in each of its clients' certificates. The install guide keeps those ports inside |
| Keys can reach swap | A server locks its memory, which a test now shows, or warns. Refusing to start would stop only honest hosts: a hostile one turns swap on later |

## Smaller things
- [A script's restore](old-cluster-after-a-restore.md) stops no old cluster, and issuers from before 0.4.0 keep [the one default audience](default-audience.md). Each file says why.
- A CA that was revoked at format 1 left only its hash, so an intermediate of that kind still comes in by a listed root, as it did before the raise. Add it and revoke it again.
- A registry that has gone back to before an `admin set` [takes no revocation from a new admin](forgotten-admins-could-not-revoke.md) until `recover`. Otherwise any signed change that was never carried out would let one of its keys give orders.
