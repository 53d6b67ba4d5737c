# One folder for each process, and a note outside it

## The problem

Volumes get mounted late, detached, or mounted over live data. Release 0.4.0 tried to go on by judging which folder was the true
one: it read mount tables, compared change times, glanced at strange store files, and replayed strange registry logs. That took about 700
lines and [five](bugs/volume-mounted-late.md) [rounds](bugs/late-volume-erased-by-name.md) of [fixes](bugs/written-under-a-detached-volume.md), and three
scripts on real processes still got an old password after a newer one had been acknowledged:

- Every volume was detached, and a file was put in each bare mount point.
- Each server began under its mount point, got its volume, and lost it again.
- The data had been copied to volumes, and after a power cut every server started on the original beneath.

The first two can't be guessed right, because the right folder is the one of the *next* start. In the third, no file in any folder is wrong.

## Options

| Option | Why not, or what it costs |
|---|---|
| More guesses | Each of the earlier ones made a new wrong answer |
| Only restart when the folder changes | Old volumes that are mounted over all servers then serve old values, which 0.4.0 did not |
| Only exit when the folder is gone | Deleting every running server's folder then loses the master secret, which 0.4.0 kept |
| Require a marker that was provisioned on the volume | A copy carries it, and an ephemeral disk that comes back empty would need an admin |
| Restart, and note each replica's rank outside its data | More refusals: changing most volumes at once stops the cluster until they are back |

The last was chosen. It turns every mount into a fault that the protocol already handles, a restart on an old or empty disk, and adds the one
fact that the protocol lacked. Key nodes need no note, since the registry checks them.

## Details, and what was weighed

- **How a replica says that it is behind.** A cluster must roll with 0.4.0, so no field could be added. It reports its log's term with index 0,
  at which no log ends. Reporting an empty disk would have hidden the term, by which a leader spares a later group's log.
- **Behind and empty add up.** A commit is on a majority, so a majority of logs that are neither has it.
- **When the note falls.** After a recovery, a replica may rightly follow a lower rank than it once had. A prototype lowered the note as
  soon as the replica voted. But a founder of a group votes before it has stored the group's log, and a crash then left an old log with a matching note.
  It now also waits until its durable log is of that group.
- **A missing note says nothing.** Otherwise the upgrade from 0.4.0, with all replicas stopped at once, would need an admin.
- **No place for a note** counts as behind, since a read-only folder would otherwise switch the rule off silently. A new cluster's first log is exempt,
  or it could never start: `recover` founds no cluster.
- **The note has its own threads.** Writing it between the log's sync and the ack would be exact for a killed process. But a hung root
  disk would then stop commits, and a power cut takes up to a second from the note either way. Syncing it with each commit would double the syncs.
- **The restart is abrupt.** A hand-over first would spare an election, but can take 6 s, in which `/readyz` and `status` still look well. Whoever
  changes volumes in turn would go on to the next server too early.
- **A path that leads nowhere restarts too.** Going on in the moved folder is more available, but after moving each server's folder in turn, nothing would be where the next start looks.
- **A deleted folder** is told by its link count of 0. It can't come back, so making it again guesses nothing.

## Result

The three scripts pass. Another moves random servers between three folders each, running or over a restart, and takes live copies. In 20 seeds of 12 steps it
got no old value and needed no admin. In 87 of the 240 steps the cluster refused, or was not safe, until the step was taken back.

## What is left

A host can set the note back with the data, and so can a snapshot of the whole machine. Then only key nodes that remember better can notice, as before.

## Tests

`kedge/tests/mounts.rs` on real processes, `consensus/src/tests/notes.rs`, and the unit tests of `folder/src/home.rs` and `server/src/replica/note.rs`.
Most of the earlier mount tests waited for service where the cluster now refuses. Their successors require a refusal from every node while
the wrong folders are in place, and the last acknowledged value as the first answer afterwards.
