# After a restore, the old cluster could still acknowledge writes

**Found by.** The project's own records admitted it.

**How it showed.** `restore --out` never looked at the old cluster. A client that had not moved went on writing there, and those writes were not in the new one.

**Cause.** The two clusters share no server, and nothing says which of them counts.

**The first fix.** At a terminal, `restore --out` now needs the old cluster declared dead, or the restore declared a drill. A script declares it with `--old-is-dead`, which the manual
asks for. With a profile of the old cluster it asks that cluster, and takes no such word while it serves. A script that says nothing is told, as `old_cluster_serves`.
One that runs under a terminal needs `--yes`.

**Why that seemed to be all.** Take a drill and a real restore by a script that follows the earlier manual. They run the same command on the same files, and then start the same servers and
repoint a client. Up to an unmoved client's next write, no program sees a difference. In the drill that write must be taken, since it is production's. So it is taken in the other too.
Only a new word from the admin parts the two. An old cluster that is out of reach can't be fenced at all.

**Tried and dropped.** Requiring that word was built. Both of the testers' drills that were then run stopped at `restore`, as would every script for a real disaster, in the hour in which it is
needed, and mostly with no old cluster left to fence. On paper: refusing once the old cluster has writes after the backup, which is true of nearly every drill. Fencing at the
first `repoint`, which a drill runs too.

**Cost.** Up to some seconds, if the old replicas are silent.

## The second fix: every restore says what it is for
The argument above proves only that no program can *guess*. It was a reason to ask, and 0.4.0 took it for a reason to allow both, so that old scripts would run.
That kept a loss in order to spare a flag. Now `restore --out` needs `--old-is-dead` or `--drill`, and says so before it writes anything.

A declared drill must also be unable to take real clients:

| Option | Verdict |
|---|---|
| A mark in the admin's profile, or a file beside it | Lost when a profile is copied or made again |
| A mark in the trust root's charter | 0.4.0's clients parse the charter, and could not read a drill's profiles at all |
| A mark in the policy, which `repoint` and `status` read | Chosen. It covers every client that has a profile |
| Dropping the old client CAs | Covers plain HTTP clients, which are moved by hand. But the first CA can't be added again, so a drill could never show that old certificates work |
| Starting with those CAs revoked | Chosen. It needs no new rule in the nodes, and `ca restore` lifts it at the admins' threshold |

I first meant to revoke them in `restore --dev` too. The independent check reads such a copy with the old certificates, which is a fair thing to rehearse, and no other machine can reach it. I then gave it only the mark. The test of logins showed that this breaks a script that repoints a profile to such a copy, for next to no gain, so `--dev` is as it was.

**What stays.** If admins say `--old-is-dead` of a cluster that is only out of their reach, clients that reach it and have not moved still write there. Nothing can tell that cluster.

**Tests.** `a_script_must_declare_a_drill_and_no_client_moves_to_it_by_mistake`, `a_script_cannot_declare_a_cluster_dead_until_it_is_stopped` and `a_cluster_that_serves_cannot_be_declared_dead`.
