# Writers, ten versions, and a rollback

## The problem
A deploy overwrote 200 secrets, and 50 could not be brought back: two pods had written them, and a secret kept two values.
Kedge's own interface could not even list the versions that Vault's had kept. Nothing said who had written one, short of
searching every node's audit trail with an admin's key.

Every effect carries its key's whole record, which every node decodes, hashes and holds in memory. So whatever a version adds to
the record is paid ten times in each write.

## Where the writer's name goes
These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| A string in each revision | 20 to 60 bytes of memory for each version on every node, and up to 600 more in each write |
| A 4-byte id, and a record for each instance | Pods get new names with each deploy. The table would need counts or a sweep, or grow for ever. |
| Look it up in the audit trail | It is thinned, it is each node's own, and only admins hold its keys |
| **After the value, on disk** | It is sent once, takes no memory, and goes with its value. Copies and backups carry it unasked. |

The price is that listing the writers reads the values, so it stops after 8 MiB, and that a destroyed version has no writer.

The first plan had the first node append the name. But the request's hash must not cover it, or another instance's retry
with the same `Idempotency-Key` would be refused; so the value would be hashed twice. Now the sequencer appends it, the
hash stays that of the value alone, and the name's length takes the byte after the short hash, which was zero. No type gained a field.

That nearly broke a rule. A value's seal binds its version only if its hash is short, and the test for that was "equal to its
shortened self", which a fifth byte fails. Shortening now leaves a short hash alone.

## The record's bytes
Format 2 sends 34 bytes for a revision, 12 of them the zeros after a short hash. Format 3 counts each number, version and time
from the revision before, and a put takes about 13. The index uses the same steps.

Puts of 1,000 bytes for each CPU-second of all servers, with `kedge-lab bench --only put`, in three runs each on a very busy machine. Each writer
overwrites one name, which is the worst case. This was before the sequencer's work was split over threads.

| Kept | Writer's name | Puts |
|---|---|---|
| 2 | No | 11,100 to 11,800 |
| 2 | Yes | 11,000 to 11,300 |
| 10 | Yes | 8,300 to 9,700 |

So the name costs about 3%, and ten versions about a quarter. The profile was flat: encoding and decoding steps, buffers that grow, and revisions that
no longer fit inline. An effect that carried only the change would end that, but it could not be applied to a half-copied state. In a store of 300,000 keys,
each version beyond the second took about 30 bytes of memory.

## Ten versions, and the quota
Old versions count towards the quota. Had they simply done so, an app at a fifth of its quota would have started to fail after ten
rotations, for versions that nobody asked for. So by default a history grows only below three quarters of the quota, and gives way
before a put is refused. The first rule shed all that it could at that line. That would have emptied a history in the very write that a
rollback is needed for, so now it only stops growing.

The number is in the app's quota, and not in its settings record. There it would have looked like Vault's `max_versions`, of which the
larger of the app's and the secret's holds, and no secret could have kept fewer. Older apps keep two, since their disks were sized for that.

## The rollback
It is all in the command: reads of histories, and conditional writes. One atomic write of a prefix would need a new kind of
block entry with no bound on its size, to spare readers a mix that the bad deploy has already shown them.

A secret that did not exist then is hidden, not erased, so the rollback can be undone. A delete leaves no record, so an erased secret
would have gone unmentioned, and one erased and made anew would have been hidden as new. The command now asks a watch for deletes. Those have
versions but no times, so it places the time between the prefix's own writes, and says "perhaps" for a delete in between.

Rolling back 20,000 secrets of 100 bytes took 5 s on a development cluster.
