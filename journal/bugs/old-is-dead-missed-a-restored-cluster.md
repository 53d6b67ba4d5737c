# `--old-is-dead` missed a cluster that was itself restored

**Found by** a model tester of the operator's tools.

**How it showed.** A cluster was restored and put to use. A second `restore --old-is-dead` from the first cluster's backup, with the serving one's profile, exited with 0. Both then took writes under one master secret.

**Cause.** It asked only a profile with the backup's cluster id, and a restored cluster has another.

**Fix.** It asks any admin's profile, and also goes by the master secret's hash.

**Cost.** With the profile of an unrelated cluster that is down, a restore waits for it to time out.

**Test.** `a_development_clusters_admin_undoes_a_bad_deploy_and_clones_the_cluster` in `crates/kedge/tests/backup.rs`.
