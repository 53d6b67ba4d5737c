# A stuck disk is emptied by hand

## The problem

A key node can be left without the room that it needs to make room:

- Nearly all of a half-full disk is damaged, and that is [found little by little](bugs/widely-damaged-disk-never-heals.md).
- New blocks fill a small disk [while no peer answers its copy](bugs/paused-node-fills-its-own-disk.md).

It then refuses reads for good. `status` said "wait; this passes by itself" for the first, and did not name the cure for either: a start with an empty store.

## Options

**Let the node empty its store** once a majority without it is whole at a later block, and no value is known to be lost. That needs no operator. But a peer that calls itself
whole has only found no damage yet. The scrub reads 2,560 values a second, so with 5 million values, damage can go unfound for half an hour. Wide damage on one disk
is also just when the others, which lay their files out alike, are most in doubt. And a stuck node has no room to keep what it erases.
An earlier fix that removed files on its peers' word lost values twice, in just this way. This one was not built, and so not simulated.

**Let it erase only what it has first read back from peers.** That would be safe, but is a second kind of copy, for a case that takes two faults and costs one node.

**Keep the manual step, and have `status` name it.** An admin can move the files to another disk, so nothing is erased until the node is whole again.

## The choice

The last. For a node that refuses for its data or its disk, and reports no room, `status` applies the runbook's test itself. It advises emptying only if a majority of members
serve and lack no value, and if the disk could then hold the data. It goes by reports that nodes of 0.4.0 send too.

A node can also report no room for a moment in a copy that ends well, so the advice says to wait some minutes first.

## Tests

`mounts::in_a_mount_namespace::a_node_that_is_stuck_for_room_serves_again_by_the_advice_of_status`. The store's two expected failures stay, and now also check that the stuck store reports no room.
