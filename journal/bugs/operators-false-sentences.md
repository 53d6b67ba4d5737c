# Small untruths of the operator's commands and manual

**Found by** model testers of the operator's tools.

**How it showed.** `repoint` gave no addresses within one cluster, so a profile of 0.1.0 was stranded once its nodes were
replaced. A repeated `proposal sign` of an `admin set` that had gone through said "make it again". `restore --app --prune` left a
bad value if the backup's had expired since. `restore --out` took one node's key twice. The install guide deployed an empty folder
after exit 8, and the runbook's `registry replace` lacked `--key`.

**Cause.** Each was written for the usual case, and not tried in the other.

**Fix.** `repoint` adds the replicas to the seeds. A proposal of the present admins changes nothing. What has expired counts as
not in the backup. Keys are compared. The guide and the advice are mended.

**Cost.** None.

**Test.** `crates/kedge/tests/jobs.rs` has a test for each command.
