# A root that every server forgot took its audit records along

It is [fixed](#the-fix) at format 7, after two rounds on paper. Nodes seal their trails under the registry's newest root, which only the view holds. If every replica and key node goes back to before that root, copies of later audit files open no more. `verify` shows damage, and no false record.

A review proposed to keep the root's sealed copies in each audit file. A replica would open its copy for whoever may read the trail. That is not sound:

| Run | Who asks |
|---|---|
| A | The root was replaced as a routine. Every server went back. A true admin asks |
| B | The root was replaced because that admin was removed. Every server went back. She asks, with a file from after her removal |

The replica has the same state in both, in which she is an admin. So serving A gives her, in B, the records that the new root was made to keep from her. Lost records show as lost, and leaked ones don't.

On paper, a narrower design is sound. The root itself authenticates the admins of its time, and a replica opens it only for one who was an admin then and is one now. The registry's signature would not do, since former replicas have that key. Auditors would get nothing, since they are removed without a new root.
It needs a new field in the view, a new kind of audit file that thinning and export must carry, and a call that opens a root which the caller brings. It helps only if a replica of that time is left. That was not built: it adds a way to get at a root, for a case in which the writes of that time are lost too.

## Designs that open no root
These were weighed on paper alone. None was built or tested, and nobody else has checked the arguments.

Each chain already has a key of its own, made from its node's key. So the chain's first batch could carry that key, which opens nothing else.

| Design | Verdict |
|---|---|
| Make the trail's keys from an earlier root, or each root from the one before | Unsound. A former replica has the earlier root |
| Keep the trail's keys when a root is replaced as a routine | Unsound. `root replace` is also the remedy for a theft, and the registry can't tell which it is. Nor does it help when an admin or a replica leaves |
| Seal the chain's key to each admin of its time | Refuses run B, but weakens a promise. Today a removed admin's key opens nothing, unless she fetched the trail's keys in office. Here it would open her time's files for ever, also for a later thief |
| Split the chain's key in two: one share for those admins, one under the first root | Needs no new call. But a removed admin's key and any former replica's then open files that neither could open before |
| Split it in two: one share for those admins, one for that time's replicas, who open theirs only for a present admin | No leak found |

In the last design, the admin of run B lacks the first share. An admin who was removed later is refused the second, unless the servers go back to her time in office, and then she is [an admin again](../../docs/trust-model.md#a-rollback-that-no-server-remembers). A replica of the chain's time had the root anyway.
The shares must be sealed for a purpose of their own, or the new call would open a root's copy too.

### A key is not enough
Anyone can seal a key of their own to public keys, so a host could make up a whole chain. Signing the shares stops that host, but not someone who once had the chain's key, such as an admin of that time: AES-GCM lets whoever reads also write.
What exposes such a forgery today is the head that the registry has anchored, and the rollback took the heads along with the root. So with the key alone, files that now show as damaged could pass with false records.

The node's process must therefore sign each batch, with a key that its attestation names. Even then nothing shows that a chain's end, or a whole chain, is missing, and a revoked node that was broken into could sign a past of its own. So `verify` must never call such a chain whole, and `find` and `export` must mark its records as unanchored.

### Why it was no limit
Runs A and B prove only that the replica's own state can't decide who may read. A file can name the admins of its time, and then the runs differ. So this is no limit of the trust model.

The last design was to be built. It needs an encryption key for each admin in the view, a new chain at each change of admins, shares and signatures that thinning and export carry, the new call, and the mark for unanchored records. It gives an auditor nothing, and needs one admin and one replica of that time.

## The fix
It is smaller than that design. With each admission the replica makes a *deposit*: the node's newest audit key, sealed to each replica that is in touch. The HPKE `info` names the node, the generation, and the admins and auditors of that moment. The first root signs it.
The node stores it beside its trail. A replica opens it for a caller who is named in it and may read the trail now.

So a deposit gives a caller only a key that she could have asked for when it was made. Run B's admin is not named, and a changed list does not open.

| The design had | Why it went |
|---|---|
| A share for the admins, with an encryption key for each in the view | Its only job was to name them. The replica's code is trusted, so a list that is bound to the ciphertext does the same. A former replica that runs other code opens its copy, but it had the root |
| A key for each chain, and a new chain at each change of admins | The node's key already changes whenever a reader leaves. One who comes is named in the next hour's deposit |
| Nothing for auditors | That followed from opening a root. A key is of one generation, which ends when an auditor leaves |
| Shares inside the chains, which thinning carries | A file of its own needs no change to batches, and 0.6.0's reader passes over its name. Kept files are under the newest key, which has a deposit too |
| A signature on each batch | It guarded against a reader of that time who forges records. But such a reader can already add a chain that the registry never heard of, or go on past a head that a rollback has lost. So the fix keeps out whom the trail kept out before, the host, by the signature on the deposit. The records are marked `unanchored`, and `verify` exits with 1 |

The same loss had a second cause that nobody had listed. A dismissed auditor raises the keys' generation without a new root, and a rollback forgets that as well. So every key but the first root's first has a deposit.

The randomness of the sealing is derived from the key, the terms and the replicas. So each hour's admission brings the same bytes, and a file is named by its hash and never changes.
It also leaves the registry's own generator alone, whose draws the simulator's scripts depend on.

### What is left
- It takes one reader and one replica of that time. Someone who was named only later gets nothing: to the registry she looks like run B's admin.
- A key that was last used at format 6 has no deposit.

### Tests
`deposits.rs` in the registry's rules replaces the expected failure, which asked for the key among the registry's own. `the_audit_records_under_a_root_that_every_server_forgets…` rolls back real processes.
