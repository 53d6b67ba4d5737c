# The independent check: what it checks, and its runs

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/evidence/testing.md) is the one that is kept up to date.

`testing/independent/` checks Kedge's promises from the client's side. It was written from the documents, in Python, and its clients
and checker share no code with Kedge or [the lab](lab.md). It borrows only the lab's library that fakes clocks and logs unsynced
writes. It needs Linux, Python 3.11, a C compiler, OpenSSL 3 and the package `h2`, which `./test` puts in `.venv`.

```
cargo build --release -p kedge && .venv/bin/python -m testing.independent
```

That takes about 20 minutes. It runs 7 key nodes and 5 replicas in three regions, 65, 80 and 140 ms apart, and
causes each fault once. Then crowds of joiners grow the cluster to 15 nodes and to 50. Two apps use the same names, over
HTTP/1.1 and HTTP/2 at every node, and through agents. Half the plain derives send `Kedge-Time`. They keep asking nodes that are cut off, revoked or still joining. Three more
agents ask so little that they use datagrams, and another app reads through a share.
`--one-region` takes the distances away, which changes how the servers write and make quorum checks. `--custody` installs the cluster with
three admins, of whom two sign each order, and with keys that each machine makes. `--part 1 3` takes a third of the faults, so that three runs can divide them.

`--upgrade-from KEDGE` begins with that executable of release 0.4.0. It upgrades half the servers, and rolls one forward or back before
each fault. Then it raises the [format](../../docs/reference/formats.md), and causes all the faults while the old agents go on.
With `--faults` and no names, it instead rolls every server forward, back and forward, and raises the format. No request through an agent may then fail.

On a saturated machine `status` is never `SAFE`, so the run would stop. With `--busy` it goes on, and fails as late.

| Exit code | Meaning |
|---|---|
| 0 | Every promise was kept |
| 1 | An answer was wrong, or load grew with the cluster |
| 2 | An answer, a repair or a fail-over was late, a server crashed, or service did not return |

After a failure it keeps its folder, with each server's log and `record.json`. `--recheck RECORD` judges a record again.
`--help` lists the faults and the other options. `./test` runs 15 faults and small crowds, and falsifies a correct record
in some 120 ways to show that the checker fails each.

## What it checks

P1 to P7 are Kedge's [promises](../../docs/evidence/promises.md). A *frozen* server's clocks have stopped, and a *deaf* one is cut off from the registry's messages, or from all servers'.

| Promise | Check |
|---|---|
| P1 | One key for each request, from every node and agent, and no key that starts another |
| P2 | Each secret is linearizable, unknown outcomes included. Far regions' writes are read everywhere at once, while the registry's leader is deaf or changes, links stutter, the writer's region is wiped, two of the last three voters are rolled back, the whole registry is and `recover` follows, every server loses power, or nodes are cloned. No write is acknowledged while most nodes are paused, full or unable to sync, and while every node is rolled back only derives are answered, for 8 s at most. That holds for derives with `Kedge-Time` too. |
| P3 | Nothing that is sent 10 s after a revocation succeeds, at a frozen node or for a revoked client, new agents included, also if two old replicas still vouch for the node. Watches end, and the node's own height and count of answers stand still, but for what the network had held from before. |
| P4 | A node that is cut off answers no plain request, except for 8 s a derive that tells the time, even while answers to old quorum checks still reach it, or 10 s after a cut from its peers alone. Without the registry, agents stop within 8 s, also at frozen nodes, and a new agent gets nothing. |
| P5 | Nodes that start at once, and later ones, report one secret |
| P6 | No holder makes more seals than a quarter of the joiners (6 in a small crowd), plus an even share of the repeats. All serve within 60 s, after at most 4 exchanges a joiner. Meanwhile 99% of derives, reads and writes at the old nodes and agents succeed, with no gap over 2 s. |
| P7 | The bytes that the mean node and the busiest node send and store, when idle and for a lone write of 1 KB, grow by at most half from one size to the next. The check's own proxies count what is sent. |
| Errors | Only the documented ones. A write that got 403, 409, 412, 429 or 503 never shows, also in a flood of writes whose sequencer stalls or loses power. |
| Damage | A node with a few altered values refuses no derive, counts the damage, and repairs it. While no repair is possible, it gives no other value in their place. |
| Fail-over | A registry leader whose links keep breaking gives way within 4 s, and reads and writes have no gap over 2 s |
| Status | Not `SAFE` once the only authority has been dead for 5 s, nor in an upgrade before a restarted replica is ready |
| Conditions, the previous value, lists | Each answer fits a state that the secret had during the request. A page is in order, and no older than its `version`. |
| Batch reads | The same, and at some one version every secret was as the page shows it |
| Histories | Through Vault's interface, numbers rise by one and `cas` holds. The last 10 versions can be read, unless deleted or destroyed. |
| [History](../../docs/use/versions.md) | It is exactly the last ten puts since a delete. Each has its writer, and reads back as it was written. |
| [Datagrams](datagrams-in-detail.md) | Answers stay right and keep coming while datagrams are lost, altered, late, replayed or blocked. Within 10 s nothing is served to a revoked client whose datagrams are replayed, or to agents that reach only a revoked, frozen node. |
| [Roles and shares](../../docs/operate/roles.md) | What a guest reads fits the owner's history, and all else gets 403. A stopped share, or a role that is deleted or left out of a [policy](../../docs/operate/policy.md), ends within 10 s, at deaf and frozen nodes too. |
| [Logins](../../docs/use/login.md) | Agents outlive their certificates while leaders die. A token with a wrong key, issuer or audience gets no certificate, nor does one that has ended or is revoked. |
| [Backups](../../docs/operate/backup.md) | A backup and an increment are taken while nodes die. The restored cluster has the same keys, and its secrets pass as one batch read that lasted as long as the increment. |
| [Rotation](../../docs/operate/rotation.md) | While leaders lose power, each generation has one key, and no other has it. The newest is given at once, or within 10 s through an agent. A retired one is refused within 10 s. |
| [Named keys](../../docs/use/keys.md) | Each version has one HMAC. Rotating and disabling take effect at once, or within 10 s through an agent. An old ciphertext opens at every node, and OpenSSL accepts a signature. |
| Revoked writers | No write shows that a client sent after its revocation returned, though the sequencer is frozen and deaf. A restoration loses nothing. |
| [Audit](../../docs/operate/audit.md) | After each fault the trails are copied, and an auditor exports what is new. Both have each acknowledged write with its instance, and, once no node runs an earlier release, a plain client's no more often than it was sent. Both have the command's logins, renewals and refused logins. |
| [Rollback](../../docs/use/versions.md#rolling-back) | While leaders lose power, `rollback` and `restore --app` put back what they can, and nothing outside the prefix. A rollback leaves alone what changed after its plan, and names what is lost. |
| [Custody](../../docs/trust-model.md#custody) | One admin gets no certificate and carries no order, also by signing twice. She opens no backup, and starts no copy of a server's folder. |
| [A new root](../../docs/operate/custody.md#replace-the-root) | It is made while leaders lose power, and outlasts a loss of all power. Clients are served, whether or not they have moved to it. |
| Destruction | A destroyed app or named key answers nothing, also after most disks go back. The app's name stays taken, and the key's gets another seed. |
| [Removal](../../docs/operate/recovery.md#removing-lost-key-nodes) | Most nodes die in mid-write and are removed, and no acknowledged write is lost |
| [Drops](../../docs/operate/membership.md) | Four of seven nodes are killed, paused, cut off or frozen, at once or in two waves. They answer nothing, may be emptied once dropped, and return by themselves. No write is lost. |
| [Borrowed reads](../../docs/operate/joining.md) | An emptied node's reads are current, also beside a lender that is frozen and deaf. A date past a secret's end gets a veto there too. |
| [Several secrets](../../docs/reference/api.md#several-secrets-in-one-write) | Each part is checked as a put, and a page or a backup has all the parts or none |
| [Leased decrypts](../../docs/use/keys.md#leased-decrypts) | A revoked client that lies about its time gets at most 16 from a frozen node, and no HMAC or other key's decrypt |
| [Tracing](../../docs/operate/tracing.md) | While nodes are paused, cut off, killed, emptied and rolled back, each id comes back, and is in its own record alone. No timing exceeds its client's wait. `app slow` has the slow requests and no others, and `app usage` counts the secrets. `audit unused` lists each unread secret, and no read one unless it finds a gap. A killed node's last 2 s are excused. |
| [Volumes](storage-in-detail.md#volumes) | With every `data/` an old copy, nothing is answered. With the true ones back, no admin is needed. |
| Service goes on | With no gap over 2 to 5 s: at a connected majority, at the current nodes while most are rolled back, for derives while most disks are full, after a region's loss while replicas restart, and for an agent whose only seed is revoked or dead |
| Idempotency | Repeats at other nodes, at once or later, apply once and get the first answer |
| Versions | Each belongs to one change, and is above all that were seen before its write was sent |
| Apps, read-only certificates | No value, key or event reaches the other app, and no reader's write applies |
| Watches | Each connection has exactly the changes from its `after` to its last event, in order |
| Lifetimes | No secret expires before its `ttl` has passed on the client's clock, even with every server's clock a month ahead, and each expires |
| The end | Every secret is read back. One refusal or silence means that service did not return. If one of the check's own proxies measures that it stalled, which is a cut, a node may say for 0.5 s that it is cut off. That read counts as late, and is asked again |
| Sealed | No name, value or sampled key in any server's folder or log, also as hex or base64; no name in the metrics |
| 5 s | Not counting the recorder's own delays, or requests to a node that is paused or frozen |

## Disasters

```
.venv/bin/python -m testing.independent.disasters --seed 1
```

That causes eight disasters in a row on one loaded cluster, in about 12 minutes. Before each, the master secret and a named key are rotated, a client is revoked, and some nodes may die.
Then any servers lose power, get an empty disk or any of their last four copies, or stay off. Half the seeds let silent members be dropped.
A scripted admin starts machines or runs whatever `status` offers, `--accept-loss` and `--keep` too, until every node serves.

An acknowledged write, or a revocation that said "Done", may be undone only in these cases:

| Case | Only if |
|---|---|
| The admin agreed to a loss | The write is above the version shown, and no running node had it, or `--keep` named another |
| `--accept-loss` showed no loss | Most replicas had gone back or were off, and no running node had it |
| No loss was accepted | Most replicas and most nodes had forgotten it, and no node that has it has run for 10 s. For the last 2 s of writes, it is enough that most replicas had, and most nodes had or were off |

In every case a version names one write, a generation or a key's version has one key, a write of several secrets is whole, and a watch from a lost version gets nothing.
No agent misses its own write unless a loss was accepted, and each goes on if nothing was lost.

## Results for 0.6.0

These used a release build of ecc33782, at the lowest priority on a shared machine of 32 cores. They cover no later change.

| Run | Requests | Result |
|---|---|---|
| 32 disasters of seeds 60 to 63, 10 with `--accept-loss` | 139,298 | Passed |
| 8 disasters of seed 64, 5 with `--accept-loss` | 43,172 | **Failed** 241 checks of P2. In those that it printed, writes of an accepted loss came back, after every replica was emptied and every node went back to before that loss. No server could remember it. That is a [limit](../../docs/trust-model.md#a-rollback-that-no-server-remembers), which the judge of that time did not excuse in its last read. The record was not judged again |
| `--seed 61 --busy --crowd 15` | 253,662 | **Failed, and ended after 33 of the 62 faults.** It counted 567 wrong errors, and 42 late answers. The errors that it printed were puts that got 429 `quota_exceeded`, in a flood of writes just after most disks had been full. None of this is traced. Its other checks held |

## Results for 0.5.0

**None of these runs found a wrong answer, or a loss that the trust model or the admin had not allowed.** Most shared their cores with other work, and none used `--busy`.

| Commit | Run | Requests | Result |
|---|---|---|---|
| 704daf46 | 60 faults, in two runs | 471,615 | Passed |
| 704daf46 | All 62, in custody and one region | 443,246 | Passed |
| 704daf46, 78dbaecc | 40 disasters, 23 with `--accept-loss` | 217,663 | Passed |
| cd3d1b1c | Crowds to 15 and 50 nodes, on six cores of their own | 43,162 | Passed. On three cores, [the check's proxies starve](../an-independent-check.md#the-stall-at-50-nodes) |
| bd814e2e | 46 faults in custody, in three runs | 343,746 | Passed |
| bd814e2e | The other 16 | 55,953 | **Ended at its third fault:** a node that had just been removed [was a member again](../an-independent-check.md#left-open), and dead |
| bd814e2e | The 13 faults that it did not reach | 83,875 | Passed |
| bd814e2e | 15 disasters, 9 with `--accept-loss` | 72,034 | Passed |
| 704daf46; bd814e2e | The roll from 0.4.0 | 15,351; 18,492 through agents | None failed |

A disaster that was made for a restored node [did lose writes](../bugs/old-disks-silenced-a-restored-node.md), until 8e3e1240. These runs cover no change after bd814e2e.

## What it leaves to others

- Its crowds are tens of nodes with little data, and nobody forges a reply to them. See [scale](scale.md) and [promises](../../docs/evidence/promises.md).
- Its disasters revoke, restore and add no nodes.
- It reaches the library only through agents.
- It does not run `admin set`, `time set`, `registry replace` or `root retire`. It sets no rate limits or quotas, and rotates no CA's keys.
- Its lone admin uses only the `kedge` command. It can't tell whether a server would refuse what the command does not send.
- It looks for reads in the audit trail in only one fault, since a killed node may lose those.
- No run lasts the hour after which an expired secret may be erased.
- It does not know the master secret, so it would pass a cluster whose nodes all derive the same wrong key.
- It can't see whether a revoked node learns a new generation.
- A power loss keeps unsynced renames and deletions. Cloned replicas, impostors and altered streams are the lab's.
- When every node restarts, all may answer a watch with 410. The report names the versions that no watch covered. Among
  those, the checker allows whatever a lifetime or a write with an unknown outcome could have done.
