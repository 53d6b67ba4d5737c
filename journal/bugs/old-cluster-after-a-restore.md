# After a restore, the old cluster could still acknowledge writes

**Found by.** The project's own records admitted it.

**How it showed.** `restore --out` never looked at the old cluster. A client that had not moved went on writing there, and those writes were not in the new one.

**Cause.** The two clusters share no server, and nothing says which of them counts.

**Fix.** At a terminal, `restore --out` now needs the old cluster declared dead, or the restore declared a drill. A script declares it with `--old-is-dead`, which the manual
asks for. With a profile of the old cluster it asks that cluster, and takes no such word while it serves. A script that says nothing is told, as `old_cluster_serves`.
One that runs under a terminal needs `--yes`.

**Why that is all.** Take a drill and a real restore by a script that follows the earlier manual. They run the same command on the same files, and then start the same servers and
repoint a client. Up to an unmoved client's next write, no program sees a difference. In the drill that write must be taken, since it is production's. So it is taken in the other too.
Only a new word from the admin parts the two. An old cluster that is out of reach can't be fenced at all.

**Tried and dropped.** Requiring that word was built. Both of the testers' drills that were then run stopped at `restore`, as would every script for a real disaster, in the hour in which it is
needed, and mostly with no old cluster left to fence. On paper: refusing once the old cluster has writes after the backup, which is true of nearly every drill. Fencing at the
first `repoint`, which a drill runs too.

**Cost.** Up to some seconds, if the old replicas are silent.

**Test.** `a_cluster_that_serves_cannot_be_declared_dead` and `a_script_cannot_declare_a_cluster_dead_until_it_is_stopped`. What stays is `known_issue_a_restore_from_a_script_leaves_the_old_cluster_taking_writes`.
