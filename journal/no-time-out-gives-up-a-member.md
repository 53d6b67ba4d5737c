# No time-out gives up a member

## The problem
Release 0.6.0 began to [keep the writes that members have only stored](bugs/a-cold-start-dropped-a-stored-write.md), their *tails*. To end every restart without an admin, it passed over members that took 15 s.
Testers then found three outages after plain power cuts, and an ended secret that came back:

| Bug | Failed on 0.6.0 |
|---|---|
| [Stores that opened slowly stopped the cluster for good](bugs/slow-stores-stopped-the-cluster.md) | 15 of 15 |
| [A recovery from that state renewed an ended secret](bugs/a-recovery-took-a-void-tail.md) | 7 of 11 |
| [A large tail never landed over narrow links](bugs/a-large-tail-never-landed.md) | 7 of 7 |
| [One cut-off holder stopped a majority](bugs/a-cut-off-holder-stopped-a-majority.md) | 4 of 4 |

The time-out also lost the write that it was built to keep, if its holder was the slow one. So two rules replace it:

1. No time-out gives up a member. Only arithmetic does, or the admins' signature.
2. While the awaited member runs, the wait ends by progress. Otherwise it ends only by its return or a signature.

## Who is waited for
| The member | Is waited for |
|---|---|
| Has answered the roll call, and has a tail or is yet to open its store | Yes, running or not |
| Has not answered *this* leader | Yes. Before, a sequencer showed that "some leader has heard enough", so a roll of the replicas forgot a holder that had stopped |
| Lacks nothing that most members, which have run on, lack too | No: that is the arithmetic |
| Can't open its store | Yes, unless its log can be read and has nothing more. At first it was [given up after 5 s](bugs/an-unreadable-log-was-given-up.md) |
| Is named in `node remove --accept-loss` | No |
| Is under the standing excuse | Only while it runs. Its store gets 15 s from when *most* stores are open, so slow disks all round give nobody up |

The last row keeps a timer. It gives up nobody whom the admins have not signed away, and without it one hung disk would stop a restart that was meant to be unattended.

## A member that comes late
One that was given up may return with a tail. If reads have shown a secret as ended, that tail must not renew it.

| Option | Verdict |
|---|---|
| A list of members that may not lead, as in 0.6.0 | It caused the first two bugs |
| One committed bit, "reads have begun, so all tails are void", set only by arithmetic or a signature | No stuck state. But a registry that goes back to that bit voids later, acknowledged tails too, so the guarantee would need one more exception. Recoveries must know of it for ever |
| Reads wait for the first anchor, unless every member has said that it has no tail | Chosen. After an anchor no old tail joins the head, so nothing needs remembering |

**Its cost:** if a member is absent at a cold start *and* no majority can store a block, as on full disks, nothing is read until one can. Release 0.6.0 read after 15 s. Derives go on in both.

A log of 0.6.0 can still hold its list. The command replays as it did, and such a member still may not lead with a tail. What is new is that the node drops its tail when the registry tells it that reads have begun. That message existed, so it works at format 6, where such a cluster is stuck.

## Keeping what has landed
| Option | Verdict |
|---|---|
| Anchor each part | The first anchor ends the probation, lets nodes read, and makes stores drop the rest of the tail as a fork. Each would need a second state, which must outlast a further cold start |
| End no term while acks rise | Needs a guess at the slowest link and disk, and any other end of a term still starts from nothing. Each try leaves another copy on every disk |
| Send only headers to nodes that have the bodies | Helps neither nodes that lack them, nor slow disks |
| Copy the tail into the branch's first term, which no sequencer gets, and put one empty block on top | Chosen |

The copies depend on the tail and the branch alone. So a node that has the tail makes them itself, one that lacks it fetches them as it would any gap, and its store keeps them under the same hashes in every term.
The tail is thus stored in parts, and anchored at once. The registry has no new state. A node copies only once a sequencer's block shows a gap, since before the roll call has ended a recovery could take copies for a later term's writes.

## A holder that reaches no peer
| Option | Verdict |
|---|---|
| Carry the tail in the registry's log | Carrying moves the head, which one node must not do on probation. It holds 4 MiB, and a tail can have 48. Its key is the first generation's, which a rotation takes to be stolen |
| Bound the wait | A time-out |
| One replica passes parcels from the holder to another member | Chosen |

Each parcel is sealed to the taker's process, and one travels at a time. The taker stores the blocks as they are, and so becomes a holder like any other: the usual ranking then gives it the term.
The replica does not judge why the holder fails. After 2 s it offers the tail to one member after another, so a holder with a full disk is covered too.

It needs one replica that the holder and a taker both reach. And a holder that has missed earlier blocks can't judge whether its tail came too late, so it may claim one that every taker refuses, until it has caught up. `status` names it in both cases.

## Readiness
`/readyz` passed throughout the first bug, since nodes served reads. It now also needs a block that a majority has stored since the cold start, and within 8 s. `/servingz` is unchanged, so load balancers keep sending reads.
