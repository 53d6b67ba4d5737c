# Damage to the same place on every disk stopped all reads and writes

**Found by** a model tester, beside [one lost value](one-lost-value-stops-all.md).

**How it showed.** One bad byte in the same block's frame on each node, or in the same part of each large checkpoint. No node's index had the anchored digest, and pooling could not help, since all lacked the same.

**Cause.** A record was on each disk once, and nodes lay their disks out alike.

**Why the node can't just go on.** A digest says that some record is wrong, but not which. The lost block may have replaced or deleted any key, so any answer could be stale. Local hints, such as the range of a
lost checkpoint frame, prove nothing about the other keys: a host could roll one of those back and hide that behind the damage. So the only fix is not to lose the record.

**Fix.** Records are now on each disk more than once.

- The records that blocks have changed are written again about 0.3 s later, and once more if that was within 4 KiB. A lost block then costs only its values, which fail only their own reads.
  The frame is the one that a copy already uses, so this needs no new format.
- From format 4 a checkpoint has four interleaved XOR sums for each 32 frames. A start that meets damage makes the frames again from them.

**What was weighed.** Repeating a block's own frame would need a second replay and a new format. A record is repeated only once the header that applied it is durable, since a torn tail
could otherwise turn a whole older state into a broken one. Writing all of a checkpoint twice would cost 100% instead of 12%.

**The first fix had two gaps,** which another model tester found. The last frame lay on one sector with its own sum, so a sector of padding now parts them. And a node that mended its checkpoint at a start
wrote the new one before it knew the format, without sums. It now goes by the old one, and the raise asks for a new checkpoint. `a_small_checkpoint_outlasts_a_damaged_sector_wherever_it_ends` and
`a_checkpoint_keeps_its_sums_when_it_is_mended` show them.

**What is left.** Damage that takes every copy, on every disk, still stops reads and writes until a backup is restored: `known_issue_damage_to_every_copy_of_a_record_on_every_disk_stops_all_writes`. Records of
the last half second are in the log once. So are those of a flood of over about 25,000 keys a second or 8,192 at once, until a checkpoint. A short flood used to bring none on, and now asks for one when it ends, at most
once a minute: `a_burst_that_is_too_large_for_an_echo_is_soon_in_a_checkpoint`.

**Why no fix ends that.** Take two histories that differ only in which key the lost frames changed. After the damage every disk of the one shows the same as every disk of the other, but for a digest that is a keyed hash
of a record which nobody has. So for any key a node can't rule out that it was changed, and an answer or a conditional write could break P2. A table of each leaf's digest in the checkpoint would confine the doubt to one
range of keys. But that is one more copy of a part of the record, which the same damage takes too. More copies make the case rarer, and only a backup ends it.

**What a fix could end.** That argument is about the app whose record is lost. The others stop only because one digest covers them all. With a digest for each app, kept with the anchor and not only on the nodes' disks,
a node could prove their records whole. That needs a new format, and has not been tried. So it is a known issue: in `known_issue_one_apps_lost_record_stops_the_other_apps`, one frame on each disk is damaged a quarter of a second after its write.

**Cost,** not measured. Each written record takes its bytes in the log twice, or three times on a quiet cluster, and a lookup on the protocol's thread. Checkpoints are an eighth larger.

**Tests.** The store's `damage::a_block_that_is_lost_from_the_log_costs_only_its_values` and `a_large_checkpoint_outlasts_a_damaged_sector_without_any_peer`, and the simulator's
`disk_faults::a_block_that_every_disk_has_lost_stops_only_reads_of_its_values`.
