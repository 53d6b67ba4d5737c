# Joiners with bad disks stopped a healthy majority

**Found by** a model tester of the core.

**How it showed.** Three healthy members and four new nodes whose syncs hung: writes stopped for 4 s, six times in 75 s. With one member of three down and a replacement whose disk was full, they stopped for 2, 4, 8 and then 16 s of every 32.

**Cause.** The window took a joiner for storing because it said that it was copying, so it let in one after another. It also gave a joiner that reported a failing disk its whole, doubling patience, and let it in again. A restart renewed that patience.

**Fix.** A joiner reports `Copying`, `CatchingUp` or a height only while it acknowledges, within 2 s, what a majority has stored. Otherwise it reports `Opening`. One that reports a failing disk while anchors wait is sent back at once.
A joiner that was sent back registers again only when its store is open and its syncs work. Patience counts from when the platform got its slot. A report now also counts the sync that is still running, so `status` shows a key node's hung disk.

Counting only acks in anchors was considered and not built: an anchor leaves at the first quorum, so far joiners are seldom in one.

**Cost.** No new format. A joiner that stays out is in `status` for only a minute; its `/readyz` says why. One that replays for over 30 s while others wait may lose its turn.
Where anchors need the joiner's ack, it took [a slot that does not count yet](a-needed-joiner-that-reaches-no-peer.md).

**Test.** `node/tests/rules/joiners.rs`, and two in `registry/tests/rules/joining.rs`.
