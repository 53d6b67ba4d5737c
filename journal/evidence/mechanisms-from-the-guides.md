# Mechanisms and timings from the guides

These sections were moved here whole from the guides for users and operators, as they stood shortly before 0.7.0. [The manual's internals](../../docs/README.md) are the pages that are kept up to date.

## Quotas: on each key node
| Shared | One app's part | Past it |
|---|---|---|
| A client thread's time | The app that has had the least time goes next, and a long answer pauses every 100 µs. The time is measured, so TLS, parsing and refusals count | It waits. A request whose turn comes a second after its quorum check gets 429 |
| Memory for requests and unsent answers: 64 MiB a thread. Apart from that, 200,000 watches a node | Up to eight times what is still free, so some is always left for others | 429. A client that does not read its answers is charged 192 KiB more, and is closed if its app lacks that, or after 10 s |
| Connections | Eight times what is still free | Closed after the handshake |
| [Sessions](datagrams-in-detail.md) | Eight times what is still free | The client keeps its connection |
| Reading datagrams, before their app is known | Apps that ask for less than an equal part are protected, the smallest first. Against clients that keep no pauses, up to 960 sessions in all | The node [asks for pauses, or ignores some sessions](datagrams-in-detail.md#past-a-nodes-capacity) |
| New connections, [past the node's pace](../../docs/reference/api.md#load-and-limits) | If a few addresses make most of them, the others are held back only for their own number | The kernel ignores the caller, whose TCP asks again |
| Handshakes, before the app is known | Together they count as one app. Client addresses take turns, and after 20 ms of waiting the newest go first | A caller that has hung up costs no cryptography. Past the limit on unfinished ones, the oldest is closed |
| The 2,097,152 keys that a node may derive between two anchors | Seven ninths at most. The last eighth is for apps that have had few | It waits up to 400 ms for the next anchor, then gets 429 |
| Quorum checks | Any number of requests share one. A quiet app's request does not wait while a busy app's are batched | |
| 32 threads for reads that miss the page cache | 8 at a time, first come first served | It waits, and is not started if its caller has gone |
| One thread for batches of over 128 KiB of JSON | One at a time from each client thread | It waits |
| A client thread, for batches of over 16 uses of named keys | One at a time, in order | It waits, and gets 429 after 2.5 s. Work stops at its caller's deadline |
| Threads for RSA's private operations and for P-384: half as many as client threads | Apps take turns, a use each, and one that is alone gets them all. Its batches of over 16 go one at a time | It waits, and gets 429 after 1 s, or for such a batch 2.5 s. Work stops at its caller's deadline |
| Two threads for making RSA keys | One | It waits, and gets 429 after 2.5 s |
| The node's part of the sequencer's window | No more than remains free. Apps with few writes in flight may also use a reserve | Its writes wait, with its instances taking turns, and get 429 once others have been answered for 600 ms. In a fail-over they wait up to 3 s, and then get 503 |
| The 16 MiB of changes that watches resume from | The app with the most loses its oldest | 410 for its own watches |
| [The audit trail](../../docs/operate/audit.md#room), on disk and in memory | The apps with the most records lose theirs first | |

Clients that are revoked, expired or of no known app all count as one more app, and spend nothing of their own app's.

A page of a listing or of a batch read is made in one step, which can take a few milliseconds. It is begun only if its app has memory
for the largest that it could be, up to 3 MB, and counts from then on.

Beside that memory, a connection keeps about 20 KiB, or up to 400 KiB over HTTP/2 while it sends. The kernel holds at most
128 KiB of unsent answers for each.

Only Linux can tell whether a read would wait, and not on every file system: ext4, XFS and Btrfs can. Elsewhere every read
goes to the 32 threads, which is slower. `kedge_cold_reads_total` counts them.

## Quotas: in the cluster
| Shared | One app's part | Past it |
|---|---|---|
| The log's throughput | The window grows only while blocks take under 1.5 times as long as in a quiet cluster, plus 30 ms. While one app writes over three quarters of all bytes and others write too, it stays at 2 MiB. So across regions an app gets about 14 MB a second, or three times what the others write | Its writes wait at the node |
| The sequencer's inbox and block | Apps take turns, a write each. A window that one app has filled still takes the others' writes | A full inbox drops the writes of apps with many waiting, which are sent again |
| Idempotency keys | 100,000 in 15 minutes, or its quota of secrets | 429 |
| Reading those keys' stored answers, when they are not in the page cache | 16 in each disk job | The write is sent again |
| Expiries | [Apps take turns](../../docs/internals/time.md) | |
| Disks | Its quota, and [the largest app is refused first](storage-in-detail.md#full-disks) | |

An app that writes alone gets all that the cluster can take, so an import runs at full speed.

## Quotas: the servers' own links
Clients and servers share each node's cores and network. These rules keep an overloaded node from looking cut off:

| Rule | Detail |
|---|---|
| Client threads yield | They and the background jobs run 5 steps of niceness behind the node's protocol. So give a key node its own machine or control group: a busy process beside it would come first too |
| New connections are paced | The kernel lets in about two for each handshake that the node finishes, and ignores the other requests to connect |
| Clients that are in come first | A node is *short* of time while its client threads wait for a core three quarters of the time, or datagrams queue, in its kernel or [its network](datagrams-in-detail.md#a-full-network). Each thread then takes in 50 callers a second, or up to 200 if it turns them away |
| Spares go first | A thread that waits for a core three fifths of the time, or whose node ignores callers for lack of time, turns away the library's [spare connections](../../docs/use/clients.md#what-the-library-does) |
| Plain clients are sent away | A node is *swamped* while that wait is over nine tenths, and it ignores most callers. It then answers a plain derive with 429, and closes its connection |
| Links don't back off at once | A link with few packets in flight resends a lost one six times before it doubles its wait |
| A late sequencer stays | While most members ignore sessions or callers, a fault ends its term only if its link closes, it is silent for 3 s, or it anchors nothing for 6 s |

None of this helps once clients send more packets than the machine can receive, since those are lost before the node sees them. The library then [slows down](datagrams-in-detail.md#a-full-network).
Plain clients and the library of 0.4.0 don't, and at three times a node's capacity almost none of their requests is on time. They can still end terms, and 0.4.0's can stop nodes, until the load falls.

## Clients: what the library does
None of this needs a setting.

| | |
|---|---|
| Leases | A lease is the registry's signature over the client's nonce and the list of nodes that may serve. It lasts 8 s on the client's clock, and is renewed every 2 s. The client uses only nodes in that list, so it leaves a revoked one within that time. It also [refuses a cluster](rollbacks-in-detail.md#which-rollbacks-are-noticed) whose state is older than one that it has seen. |
| Starting | It asks its seeds, and dials the next beside one that is silent. A [login](../../docs/use/login.md#who-sees-a-token) finds the nearest, and the client then starts in that session. By UDP it also asks the replicas, whose [beacon](registry-in-detail.md#the-beacon) names the current nodes, so a profile still works when all its seeds are gone. If UDP to the replicas is blocked, it starts more slowly and needs a live seed: list several, some in other regions. |
| Connections | It keeps two in its region. From a second or two after its start it keeps a *spare* in the nearest other region, and [in a crowd](datagrams-in-detail.md#in-a-crowd) one in the next too, so that losing a region costs no handshake. Clients spread evenly over the nodes, and a new or returned node gets its share within 30 s, or sooner if their own nodes are busy. While the client makes few requests, these are sessions in [datagrams](datagrams-in-detail.md). |
| Load balancers | If no node answers at its own address, the client gets both connections, and any further ones, through the seed that has worked. The balancer then chooses its nodes, so it dials over TCP and keeps no spare abroad. It still tries a node's own address about once a minute. |
| Hedging | A request that is later than usual goes to another node too, and the first answer counts. Nodes say how long their queues are, so a cluster that is slow everywhere gets no extra requests. A long answer or write is not hedged while it is on its way, and will end in time. |
| Failing over | It leaves a node that refuses, closes or falls silent, and one that is shutting down once another has answered. If all its connections fall silent, it also dials one of those nodes anew, unless it is one of a crowd. If a node can't reach the registry, the client goes on deriving there while its lease lasts, and sends other requests elsewhere. |
| Overload | It tries one other node. If its app is past a rate, it then waits for as long as it is told, if that fits in its time-out. Otherwise it returns `Overloaded`. Nodes past their capacity [set its pace](datagrams-in-detail.md#past-a-nodes-capacity), and retries, hedges and new connections spend [credit](datagrams-in-detail.md#a-clients-credit). So a client that gets no answers sends ever less. |
| Writes | Every attempt carries the same id, so a write applies at most once, even if a paused node forwards it late. |
| Time | Each write and each read carries the client's time. If that and [cluster time](../../docs/internals/time.md) disagree about a lifetime, the request fails at once, with the reason `ClocksDisagree`. |
| Watches | A watch resumes from its last version whenever it changes node, and waits for as long as an overloaded node asks. It ends with `TooOld` if neither the client's own nodes nor the three longest-running ones remember that far back, if a [share](../../docs/operate/roles.md#sharing) adds or hides some of its names, or if the client's certificate now maps to another app. Then list again, and watch from the listing's version. |

## Login: who sees a token
The registry issues these certificates, and a key node only relays the request. The client encrypts its token and its
new public key to a key that the registry has signed, and the answer comes back encrypted. So a node that is revoked or broken
into never sees a token, except on [Vault's port](../../docs/trust-model.md#vaults-port), and can issue nothing. Nodes accept the registry's certificates only for a token issuer, or a CA with renewals, that the admins have listed.

A login waits for one round trip to a quorum of the registry, so it fails while the registry is down. A starting library or agent sends its plea in an [opening](datagrams-in-detail.md#the-protocol), with its new key's signature
over a value that only that handshake has. If the login passes, the node lets it in with that certificate. So its first key takes two trips to the node and that round, also abroad.

A login goes to the nearest seed that has the registry: the client taps one every 2 ms. If none has answered in 10 ms, it sends up to six hellos at once, and dials too. It asks a second node only if the first fails, or takes a second.
Each node spends [credit](datagrams-in-detail.md#a-clients-credit), so a client whose logins get no ruling soon taps only once in 2 to 4 s, and dials ever more rarely.

Replicas handle logins on threads of a lower priority than their other work. A node sends them to its nearest replica, and to another while that would answer sooner. Each node relays up to 128 logins at once, 32 of them for one address, and fewer if they are over 4 KiB. The replicas' `kedge_certificates_issued_total`,
`kedge_petitions_refused_total` and `kedge_petitions_shed_total` count them. The [audit trail](../../docs/operate/audit.md) has each login, renewal and refusal.

## Login: cost
One login with a Kubernetes token takes about 0.7 ms of a node's CPU, most of it the handshake, and 0.4 ms of a replica's. With five nodes, three
replicas and the clients on one 32-core AMD EPYC machine, all of 40,000 logins in 10 s passed, with a p99 of 27 ms. Another client's longest wait was 28 ms.
[Scale](scale.md#250000-instances) has a run with 5,000 logins a second.

```sh
cargo build --release -p kedge --bin kedge --example logins
target/release/examples/logins target/release/kedge 4000 10
```

## Custody: how it works
A *platform* is a server machine's key. The *view* is the registry's state, of which every key node keeps a copy.

| Question | Answer |
|---|---|
| How does a replica prove itself to key nodes, admins and other replicas? | Its platform signs the connection's key. That platform must hold the registry slot, or else be certified by the present admins and never have lost a slot |
| Where is a new root kept? | The registry's leader makes it, and stores it only in the view, encrypted to each replica's platform. So it survives a crash, a rollback or a [recovery](../../docs/operate/recovery.md) as the policy does. A replica that was away gets its copy from another |
| Which certificate does a key node show a client? | It has one from every root. It shows the one whose CA the client names in its TLS hello, or else the oldest that is not retired. A library client that names none gets the first root's |
| Which root signs leases, [beacon](registry-in-detail.md#the-beacon) answers and the key for logins? | The one that the client's profile names, whose public key is in its CA's certificate. For a root from before format 4, the first root signs instead |
| What protects a key node's disk? | A key made from its platform's key, the first root and a *guard*, which records who could be a replica at the time. Each change of admins or replicas makes a new guard. A process gets a guard's keys only if it refuses the replicas that this guard excludes, whatever its folder says |
| What protects the audit trail and the admin log's files? | Keys from the newest root at the time. The trail's also change when an auditor leaves |

Each server and admin records the admins, the replicas and the roots in `replicas-….pem`, beside the trust root or the profile, and new folders get a copy. A replica keeps [receipts](rollbacks-in-detail.md#foundings) from format 6 in `receipts-….pem`. An authority learns them from the replicas.
After replacing a replica, copy that file into each issuer's folder. Otherwise a node from that issuer would trust the replica's old key until it has heard from the registry.

An admin's folder also has `logbook-….pem`, with [every change of admins and the latest recovery](rollbacks-in-detail.md#foundings) that its profiles have seen, and [who the members may be](../../docs/operate/membership.md#in-a-recovery).

## Witnesses: how it works
A witness stores one *record*: the highest *claim* that it has heard, and the highest *note*. It takes them only from its cluster's attested replicas, and its id is the hash of a TLS key that is stored with them.
A note has the log's rank, the last block with a write, the last order's epoch, and who the admins and the witnesses are. So a witness learns when writes and orders happen, and no name or value.

1. **Tell.** The leader sends a note for each write once its own disk has the entry, and for each order once that is committed. A witness syncs it, and answers every replica. That travels beside the followers' acks.
2. **Answer.** A write is answered, a named key's version is used or its public key shown, and an order says "Done", only once two witnesses have a note of it. Commits don't wait, which is why everything else goes on without them.
3. **Claim.** After a [cold start](registry-in-detail.md#cold-start) or a [gap](registry-in-detail.md#gaps), the group sends a higher claim, which shuts out earlier groups' notes. Its rank stands still until two witnesses have stored that, and know of no higher rank than its log's. Key nodes then get their keys, and serve once two have had a note under it.
4. **Recover.** If their note is ahead, a recovery must find that block and that order, or the admins must sign for that very note.
5. **Change.** Until two of the former list and two of the new have a note of a change, everything needs both. So old disks learn of the change from the witnesses that they name.

The code is in `crates/witness`, and in `witnesses`, `state/witnessed` and `lead/claims` of `crates/registry`. [The journal](../an-outside-witness.md) has the options and what a write costs.

## Rotation: how it works
The [architecture](architecture-in-detail.md#words) defines the terms here.

1. The registry assigns the generation's number.
2. The sequencer makes 32 random bytes, the *seed*, and writes them as a record that no client can read. So the seed is stored, copied and backed up like any write.
   It goes only to nodes in a view at least as new as the rotation, so never to a node that was revoked before. It can't be computed from the old secret.
3. Each member reports the seed's hash once a majority has stored that block, and its own disk has marked it as anchored. The registry anchors the hash once a majority of members have reported it, and either the other live members have too or 3 s have passed.
4. A node derives from a seed only if its hash is the anchored one, and answers 503 if it lacks the seed. A cold start or a recovery may have lost the registry's record of the hash, so a seed that was stored before one is also served, by its number.

The blocks that the registry [carries](architecture-in-detail.md#a-write) for a moment stay encrypted under generation 0. So it gives them only to members, and is sent none that holds a seed. While a rotation is pending, a write from a far region therefore takes two round trips.

## Joining: a borrowed read
A node is *behind* while its state is not whole, or once the newest quorum check whose head it has applied is 700 ms old.

1. The node charges the app's [rate](../../docs/operate/quotas.md#rates), makes its own quorum check, and judges the caller. If it has applied that check's head by then, it answers by itself.
2. It sends the caller and the read to one of three members. It passes over, for a minute, one that stayed silent while another answered. It prefers those that store blocks in time, then its own region, then the sequencer's.
3. The lender makes a quorum check too, so a revoked node gets nothing. It answers as it would its own client, with the caller's role and within the app's [share](../../docs/operate/quotas.md). A lender that is behind declines.
4. If the lender declines, or is silent for 350 ms, the node asks another, up to four. After a decline or two silences, it tries another region.
5. The node that the client asked writes the [audit record](../../docs/operate/audit.md). The lender neither records nor charges the read.

An app may have 2,048 gets out at lenders from one node. A page or a history counts as 64.

The seeds of the master secret's [later generations](../../docs/operate/rotation.md) are part of the state, so the node borrows those too, and checks them against the registry's hashes.
A write needs no lender: the node applies every new block while it copies, and finds the outcome there.

## Membership: how long it takes
With round trips of 65, 80 and 140 ms, on one machine of 32 cores. Each range is of three seeds.

```sh
kedge-lab run testing/workloads/most-killed.toml --seconds 30 --scale 0.25 --secrets 10000    # or most-silent.toml
```

| 140 of 200 nodes are | Writes pause for | The last is back, from its start or waking |
|---|---|---|
| Killed | 0.65–0.87 s | 3.3–4.4 s |
| Paused | 2.41–2.48 s | 2.6–3.0 s |

A library client that has lost all of its own nodes [asks a replica](datagrams-in-detail.md#a-clients-credit) for others, and is late until then. With 35 of 50 nodes lost under 1,000 clients, on ten cores, requests were late for up to 2.8 s after a kill (two runs), and 4.6 s after a pause (three).

## Membership: in a recovery
Nodes that lost their slots may know nothing of it, and be a majority of the members that they remember. So `kedge recover` also waits while the nodes that it has not heard could have gone on alone, and `status` names them.
Start them. If they are gone, or have lost their data or their file `view`, [accept the loss](../../docs/operate/recovery.md#accepting-a-loss), which gives up only what they alone had.

They could have gone on if they span two regions where there are three, and are a majority without these:

| Members that may have gone | As the recovery knows from |
|---|---|
| Any, down to the floor, if silent members are dropped | The view, or a signer who signed that order |
| An issuer's, down to the minimum | The view |
| Those that were leaving, removed or revoked | The view, or a signer who signed that order |

The same goes for the last members that any signer's commands saw. Each admin's folder keeps those, and her orders, in its [logbook](rollbacks-in-detail.md). A proposal to recover collects them from every signer, under that signer's signature. A folder that can't be written notes nothing, and the command warns of that.
An order counts from her signature until the next recovery ends, even if it was refused or its proposal abandoned. So that recovery may need `--accept-loss` to do without one dead node.

So if the threshold is over half of the admins, some signer of each recovery knows of each `node remove` and `--drop-silent`. Those orders, and `node minimum`, are refused from a folder that can't be written. A revocation takes one admin and any folder, so have the others run `kedge status` after one.
Whatever its signers know, a recovery waits for [every member](rollbacks-in-detail.md#the-roll-call) once it sees that the registry has lost state. The standing excuse ends that wait, and leaves only the rule above.

## Backup: versions after a restore
The old cluster may have given out versions after the backup, and so may an earlier restore. Each [recovery](../../docs/internals/numbers.md) begins an *era* of 2^40 versions, so a restore skips 512 eras from the last that it knows of.
That passes 511 recoveries that it does not know of, or three with `--accept-loss`. **Run it with an admin's profile of the cluster that served last, in its own folder,** even if that cluster is gone.

| It knows the era | From |
|---|---|
| Of the backup | The backup |
| Of the profile's cluster | The profile's folder, and that cluster's registry if it answers |
| In which an earlier restore began | A file `restored-…`. A restore with `--old-is-dead` leaves one beside the backup, one beside its profile, and one in the new folder. A later one looks in the first two places |

If none of these knows of an earlier restore, only the clock helps, which is a [limit](../../docs/trust-model.md#what-cant-be-forgotten-or-remembered). The first version rises with the restoring machine's clock, by two million a second.
So a later restore of the same backup starts higher once the clock has passed the earlier one's [leaps](../../docs/internals/numbers.md). That takes up to a second for a failover, about two hours for a cold start, six days for a recovery, and 13 months for one with `--accept-loss`.

Versions must stay below 2^53. So from about the eighth restore, the skip is an eighth of the range that is left, which lasts for 60 restores. Past that the command says that versions are no longer exact in JSON, or asks you to remove the files `restored-…` if only they take it there.

## Backup: how long it takes
One run of `python3 -m testing.time_backup KEDGE FOLDER 5000000`: five million secrets of 1 KB, a release build, and three nodes on one machine with 32 cores, their files in its page cache.

| Step | Took |
|---|---|
| A full backup, 5.4 GB | 27 s. None of 39,607 requests meanwhile was late; the slowest took 138 ms |
| An increment with one changed secret | 4.3 s, without reading its base against its checksums |
| `verify`, opening every record | 7.1 s |
| `restore` to three nodes' folders | 36 s, and 23 s more until all three served |

An increment's size depends on how many names came or went. Among two million secrets with random names of 32 bytes, whose full backup took 184 MB, one run gave 50 KB after an overwrite,
61 KB after a creation and 67 KB after a delete. After 100 creations it was 4.4 MB, after 1,000 it was 31 MB, and after 10,000 it was 83 MB.
Among [ten million](performance.md#small-jobs-beside-much-data), an overwrite gave 52 KB. The time that it takes still grows with all the secrets.

## Audit: how tampering is detected
Four times a second, a node *seals* its new records into a batch: it encrypts them with AES-256-GCM, under a key of its own from the registry. Each batch names the hash of the one before, and how many records came before it,
so the batches form a *chain*. Each boot or new key starts a chain, and an orderly stop closes it.
The registry *anchors* the chain's *head*, its newest batch, whether or not the disk stored that.

| What happened | `verify` says |
|---|---|
| A byte was changed | Which file is damaged, and where. The batches that the damage spares are still read |
| A batch or a file was removed | Which records are missing |
| The end was cut off, or a whole boot's files were removed | Which records the registry knows of |
| The node was killed, or is silent | That the chain is not closed, and by when. It exits with 3 |
| The node made room | How many records it removed, unless another folder has them |
| The disk fell too far behind | Which records the node dropped |

Records wait in memory for a slow or failing disk, up to 16 MiB for each thread (`kedge_audit_unwritten_bytes`). Past half of that, the largest accounts' records are dropped, and `kedge_audit_records_lost_total` rises; alert on it.
A planned stop gives the waiting records room from the store's [ballast](storage-in-detail.md#full-disks), and 10 s. If the disk still does not take them, the node exits with 1.
