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

An `audit export` from before the rollback keeps those records. The expected failure is `known_issue_a_root_that_every_server_forgets_takes_its_audit_records_along`.
