# Cluster time: every rule

Moved here whole from the manual, as it stood shortly before 0.7.0. [The manual's page](../../docs/internals/time.md) is the one that is kept up to date.

Certificates, secrets' lifetimes and idempotency keys expire by *cluster time*, which the registry keeps. Whoever runs a server's machine, its *host*, controls its
clocks, and an outage stops cluster time, so it can be wrong. Two rules limit the harm:

- **Nothing is decided by a time that is [in doubt](#when-it-is-in-doubt).** No client is served, no write dated and no certificate issued by it.
- **No server's clock erases anything.** What has expired is only hidden, until a client's or an admin's clock has passed its end too, or its own app replaces or deletes it.

A time on which most servers agree is not in doubt, and can still be [wrong](#when-it-is-wrong). So a client's own clock may [veto](#your-clocks-veto) an answer that depends on a lifetime.

## How cluster time moves
| The servers' clocks | Cluster time |
|---|---|
| Are right | Follows the replicas' median clock, about half a second behind |
| Are wrong on a minority of the replicas, or on any key nodes | Keeps its pace, also while key nodes are down or silent |
| Are set forward or back on every machine, while the cluster runs | Keeps its pace, and drifts towards them by 1% |
| Show a later time after a restart of most replicas, a pause or a suspension | Catches up. A jump of 8 s or more goes only as far as the key nodes' median clock agrees |
| Show a pause of over 5 minutes, with no restart | Stands still until they have kept to it for 10 s, and then catches up |
| Show an earlier time after a restart | Goes on from where it was |

It goes back only at the admins' order: `time set`, or a [recovery](../../docs/operate/recovery.md) that finds it far ahead.

## When it is in doubt
Before each answer, a replica compares cluster time with the replicas' clocks. If it is over 1.5 s behind, it is in doubt.

After an outage the replica holds its answers until the time has caught up, so requests and logins wait, or get 503.

The doubt lasts if the key nodes' clocks disagree with the jump, or if a replica is down and the others' clocks come to disagree. A link that is a second slower than the others can cause it too, beside a clock that is wrong by less than its round trip.
A wrong clock that was outvoted while all replicas were up causes no doubt, until one replica restarts while another is down. So correct any clock that `status` names.

While the doubt lasts, the cluster knows only that the time lies within a *span*, which `kedge status` shows:

| Meanwhile | Gets |
|---|---|
| A certificate or a token that ends within the span, and a read or a list of a secret that does | 503 |
| A write that carries its client's time | That time as its date, clamped to the span. 503 if its secret has ended by that date |
| A write that does not | 503 |
| All else | Its usual answer. An admin's order never waits for the time, so the admin log may date it too early |

Start the replica, or set the clocks, and if the doubt stays run `time set`.

## Your clock's veto
A request is *dated* if it carries its client's time. The Rust and Python clients, the command and the agent date their reads, writes and watches. Over plain HTTP, send a `Date` or a `Kedge-Time` header.
`Date` may be in HTTP's form (with `GMT` or `UTC`), e-mail's (`date -R`) or RFC 3339's (`2027-01-15T08:00:00Z`). In any other, or without a time zone, the request gets 400. A single derive's is not read.

The date can turn an answer into 503, with the reason `clocks_disagree`. It never decides an answer, since a slow client could then read an expired secret, and a fast one take another's lock.
It has no effect unless it is *far* from cluster time: over a minute.

| With a date that is far from cluster time | Gets 503 if |
|---|---|
| A get, a read of many, a list or a history | A secret that it covers ends between the two times |
| A watch | A secret under its prefix ends between the two times. An open watch then ends, and can go on from its last version once they agree |
| Any write to a secret | Its secret ends between the two times |
| A put with a `ttl`, or the start of a [named key's](../../docs/use/keys.md) destruction | Always, since the lifetime or the wait would end too late by the earlier of the two times |
| A write that reuses another write's `Idempotency-Key` | That key's 15 minutes end between the two times |

A write with an `Idempotency-Key` keeps its first `Date` when it is repeated, so it tells the time of each attempt as `Kedge-Time`, and that time counts. The Rust and Python clients, the command and the agent do this for you.
Without it, an old `Date` may just be a late repeat's. It may then be 15 minutes old and still begin a lifetime or a wait, or replace a secret unconditionally.

A node counts a watch's date on by its own timer. The Rust client, the command and the agent tell their own machine's time anew every 15 s.
A watch through the agent goes by the agent's clock, and not by its caller's `Date`. If it is vetoed once open, it falls silent, as in an outage.

A key's destruction is confirmed only once its wait is over by both times, however close they are. Until then it gets 412.

Every node gives the same answer, so another will not help. Set the client's clock, or have an admin [set cluster time](#when-it-is-wrong). The refused attempt changed nothing, and may be sent again with a new date.

## When it is wrong
If most servers' clocks are wrong together, only a client or an admin can tell. `kedge status` says so once cluster time is a minute
from your machine's clock. If it is ahead, clients' certificates expire early and secrets with lifetimes are hidden. If it is behind, they last too long, and
new certificates are refused. Dated requests for such secrets get 503 instead.

```sh
kedge time show      # compare the two
kedge time set       # needs the usual number of admins' signatures
```

Set the servers' clocks first. `set` takes the clock of the admin who proposes it. At a terminal it asks before it moves the time by over a minute. From a script
it does that only if most key nodes' clocks agree with the admin's, or with `--yes`.

| After `set` | |
|---|---|
| Secrets that were hidden | Those whose end is now in the future are back within seconds, each under a new version, which watchers see |
| Idempotency keys that were dated by the wrong time | Are erased once their app has made two writes with `Date`s 15 minutes apart, or after 75 minutes if it is short of room for keys |
| Certificates | Key nodes get new ones, and clients' renewed ones stay good |
| Versions' dates, and the ends of lifetimes | Stay, so that a wrong `set` can be undone, and [`rollback`](../../docs/use/versions.md) can tell that a date is wrong |

## What expires, and what is erased
A secret expires 3 to 4 s after its `ttl`: watchers see a delete, conditions find it absent, and its quota is free. The `ttl` counts from
cluster time, or from the writer's clock if that is later. The cluster expires up to 20,000 secrets a second, taking apps in turn, and fewer once its [room](storage-in-detail.md#full-disks) is under 8 MiB, down to ten. An app with more waits
longer for its events and quota, but reads and lists stop showing its secrets at most 3 s late.

An expired secret stays on the nodes' disks, where no request can read it. It is erased in one of two ways:

- **Its app writes or deletes that name.** But if the writer's clock is far from cluster time, and before the secret's end, the write is [vetoed](#your-clocks-veto).
- **It has ended by cluster time and also by the clock of one of its app's writers.** While the app has room, in its quota and [on the disks](storage-in-detail.md#full-disks), Kedge keeps it an hour longer.

An idempotency key is erased in the second way, up to 15 minutes later while the app has room. Until then it still recognizes a repeat, although after its first 15 minutes it may be used for another write.
An app's newest 10,000 keys always stay, unless a wrong clock has dated some of its keys.

So an app that never dates its writes keeps all its expired secrets and keys. Its new lifetimes are refused once its expired secrets exceed its quota, and its new keys at
[their limit](../../docs/operate/quotas.md). One write with `Date` makes room again. Confirming the destruction of a [named key](../../docs/use/keys.md) needs `Date` too.

## Limits
- Hosts that set most replicas' and most key nodes' clocks ahead over a restart push the time ahead. Hosts that slow most replicas'
  monotonic clocks hold it back, and so does a hypervisor that stops those machines without their kernels noticing. A lifetime without `Date` that began meanwhile then ends early.
- Certificates and undated requests follow cluster time even when it is wrong.
- A watch over plain HTTP, Python's too, tells its time only when it connects. If its node's timer is slowed along with cluster time, it reports expiries late until it reconnects. Watch through the agent to avoid that.
- A dated request can still get an answer by a time that is up to a minute wrong. A put with an `Idempotency-Key` and no `Kedge-Time` can begin its lifetime up to 15 minutes ahead, and then ends that much late after `time set`.
- If one replica's monotonic clock runs very slowly while another's messages are delayed, the first takes an old time for the present until its own clock has gained a second or two.
- An undated lifetime that began while the time was ahead ends that much later, also after `time set`. If it had ended meanwhile, it is back. Delete such secrets, or write them again.
- An app that finds a secret expired and creates it again has replaced it, whether or not the time was right.

[The journal](../bugs/limits-of-time.md) says why each stays.
