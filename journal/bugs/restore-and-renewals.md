# A restore revived a retired root's certificates, and broke renewals

**Found by.** A model tester of backups.

**How it showed.** A certificate that a retired root had renewed worked again in the restored cluster. New certificates could not renew there, `ca
renewals off` said that nothing changed, and clients of a certifier who had been dismissed and named again could not renew.

**Cause.** A restore starts the roots and the delegates afresh, but kept each CA's list of renewers and the list of dismissed keys as they were. The
new cluster's own CA got no renewer.

**Fix.** Retired roots are dropped from the renewers. The new CA renews if the old ones did. The pairs of a dismissed key and an app for which it was
a certifier again are kept.

**Cost.** A field of format 4, at which every restored cluster begins.

**Test.** `a_restored_cluster_renews_just_what_the_old_one_did` in `kedge/src/operator/restore/cluster.rs`.
