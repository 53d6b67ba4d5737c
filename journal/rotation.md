# Rotating the master secret

After a break-in, revocation cut a node off from later writes, but it could derive every key, also those that no one had asked for yet.

## Where a new generation lives
| Option | What it needs |
|---|---|
| As at genesis: a sealed file, a claim, an exchange between nodes | A second exchange, and a rule that no node counts as a member, or in a removal, without every generation. That rule would sit in the path of every ack |
| In the registry, sealed to each member | The registry resealing to each joiner, which it can't; or holders doing so, which is the first option |
| **A record in the data log** | Chosen. Majorities, floors, copies, repairs, recoveries and backups already hold for records, and are already modelled |

Nothing is wrapped: the old secret is not stored under the new, nor the new under the old, except in a carried block, which only members can fetch. Generation 0 stays the
digest's key, or every record would need a new digest at once.

The price is that a generation can be lost with the writes around it, where the master secret survives while any one node has it. Each node keeps the seeds in memory, so keys still need no disk.

## What I got wrong on paper
- **The view alone says which generations exist.** But `recover` may adopt a view from before one was anchored, while clients have data under its keys. So a seed of an
  earlier era is served from the log, listed or not.
- **Numbers count 1, 2, 3.** After that same recovery, or a restore, the next rotation would give the number out again, with another seed: the same request, other bytes. Numbers now begin
  anew in each era, as versions do, and an order of an earlier era is never carried out.
- **The record is named by its number.** A broken sequencer could store the next seed before it is revoked. The name now has the order's hash.
- **A node may serve a seed once it has applied it.** A registry that goes back a few blocks unnoticed by most nodes lets the next sequencer mint again.

The model has a counterexample for each of the last three, and must reach the first's state.

## Telling the client
The frames had no room for a generation in the answer. A request for the newest is one that no old client makes, so its answer simply has four more bytes, and the
leased path stays as it was. A number that a node's view lacks goes to a confirm before it is refused, since another node may just have told the client of it.

## Two restores of one backup
Both began at the backup's era plus 64, and so both called their next generation 64001. Named keys were worse: a rotation after any restore or loss took the next number, whatever had had it.
Restores share nothing but the file, so no rule can part them. A clock would, except for a drill and a real restore that one script rotates in the same second. A random era would take versions past
the 2^53 that JSON holds exactly. So each restore adds a random offset to the numbers alone, from a quarter of the room left below 2^31. Named keys leap by the same floor, a new key too, since a
lost creation would give version 1 two seeds.
