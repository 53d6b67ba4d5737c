# A root that every server forgets takes its audit records along

This stays open. Nodes seal their trails under the registry's newest root, which only the view holds. If every replica and key node goes back to before that root, copies of later audit files open no more. `verify` shows damage, and no false record.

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

### Why it stays a known issue
Runs A and B prove only that the replica's own state can't decide who may read. A file can name the admins of its time, and then the runs differ. So this is no limit of the trust model.

The last design is the one to build, at format 7. It needs an encryption key for each admin in the view, a new chain at each change of admins, shares and signatures that thinning and export carry, the new call, and the mark for unanchored records. It gives an auditor nothing, and needs one admin and one replica of that time.

An `audit export` from before the rollback keeps those records. The expected failure is `known_issue_a_root_that_every_server_forgets_takes_its_audit_records_along`.
