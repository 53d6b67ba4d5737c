# Migrating clusters from before format 4

## The problem
Release 0.4.0 ran four protocols, so each fix had to be right four times. Release 0.5.0 serves only formats 4 and 5. But what 0.1.0 to 0.3.0
stored must still open with the new executable alone, only on the admins' order, and through any crash.

Reading the code showed that only one stored thing depends on the old rules. A key node's files, views, backups and audit trails are values, and
decode as they are. A replica's log is a snapshot and then *commands*, and about forty branches gave those commands other effects at old formats.
Even a cluster at format 4 can have such a log, since a raise does not take a snapshot.

## Options
| Design | Why not, or why |
|---|---|
| Migrate at start | A host could end the way back by starting an allowed executable |
| A command on the stopped servers' folders | Each log is sealed to its own platform, and no log alone shows what was committed. The admins would carry files between all replicas' machines |
| Keep the old registry whole, and run it until the raise | About 17,000 lines with its consensus, and the old protocol would still be spoken |
| Held replicas exchange their logs, and one migrates the best | A second cold start protocol, with crash cases of its own |
| **Each replica migrates its own log, and the usual cold start chooses** | Chosen. It needs no new message, and about 2,800 lines of frozen state machine |

## Why it is safe to migrate each log alone
A cold start goes on from the log of the highest rank, and commits all of it. So each replica applies its whole log, uncommitted tail included,
and stores the result as a snapshot *at the same rank*. The same log wins as would have won before.

Consensus takes two logs with one position to hold one state. My first design applied the admins' order within the snapshot. After a crash the admins
sign another order, and two replicas would then hold different states at one position. So the order only permits the migration, whose result
depends on the log alone. The order is then submitted as usual, raises 4 to 5, and gets its record in the admin log.

I also tried to give the migrated log a position of its own. One index higher collides with a real entry if 0.4.0 was killed during its own raise.
A higher term outranks real logs that have more. With the same rank, the remaining danger is 0.4.0, which reads both the old log and the migrated one.
So a migrated replica seals its log as format 5 at once, and takes no replica of 0.4.0 as a peer.

The order is saved beside the trust root. It proves itself, so the host gains nothing, and a replica that crashes or gets an old disk back needs no admin.

A raise in a running cluster began its first branch without probation, because a quorum had just vouched for the state. A migration starts from disks
that the hosts chose, so it begins as a cold start, and a registry that went back is noticed.

## Checks
The frozen copy lost every branch for format 4, except what the one command that reaches format 4 does. That must match 0.4.0 byte for byte, since a replica
of each release can replay one log and then serve together. I logged the state before and after 4,921 different commands below format 4 from 0.4.0's
simulator and rule tests, raises and adoptions into format 4 among them. All gave the same bytes. The repository keeps 21 of them, beside the three older releases' own.

## Limits
- Clients are not told why a held cluster refuses. A key node gets its certificate with its disk keys, and a held replica gives neither.
- A replica whose log loses the cold start has believed its own tail for a moment. If that tail holds a signed change of admins or replicas that never
  committed, its folder remembers the change. That takes a leader that was cut off with such an order, and stayed down until the migration. It is not tested.
