# After a restore, the old cluster could still acknowledge writes

**Found by.** The project's own records admitted it.

**How it showed.** `restore --out` never looked at the old cluster. A client that had not moved went on writing there, and those writes were not in the new one.

**Cause.** The two clusters share no server, and nothing says which of them counts.

**Fix.** At a terminal, `restore --out` now needs the old cluster declared dead, or the restore declared a drill. With a profile of the old cluster it asks that
cluster, and takes no such word while it serves. A script is told, as `old_cluster_serves`. One that runs under a terminal needs `--yes`.

That is partial. A drill and a real restore are the same command on the same files, and a drill must not stop production. So a fence takes a word from the
admin, and requiring one would fail every script that follows the manual, in the hour in which it is needed. An old cluster that is out of reach can't be fenced at all.

**Tried and dropped.** On paper: refusing once the old cluster has writes after the backup, which is true of nearly every drill. Fencing at the first `repoint`, which a drill runs too.

**Cost.** Up to some seconds, if the old replicas are silent.

**Test.** `a_cluster_that_serves_cannot_be_declared_dead`. What stays is `known_issue_a_restore_from_a_script_leaves_the_old_cluster_taking_writes`.
