# A plain recovery prefers a partial copy of a tail to the whole original

This bug is open. A model tester found it on real processes: 3 of 3, and 2 of 2 on 0.6.0.

**How to show it.** Three nodes have stored one write. The sequencer H and node C have also stored a second, of 360 KB, which is acknowledged. The replicas and H go back to just before its anchor. C answers the roll call, and stops.
H leads over a link of 1 Mbit/s, so B [copies](../no-time-out-gives-up-a-member.md#keeping-what-has-landed) its own shorter tail, and H loses its disk before the rest lands. The admins run a plain `recover`, and C and the emptied H start.
The command exits with 0 and shows no loss, and the second write reads old. It stays without `recover`, or if B has made no copy.

**Cause,** by reading. `lead/chains.rs` ranks tips by term and height, so B's copy beats C's longer original. The emptied H counts among those that may have stored the copy, so nothing is doubted.

**Not yet tried.** Rank a copy against the originals by version, as `Tail::of` does. At the least, ask for an accepted loss if another chain from the same head has a higher version. At format 6 each term proposes the tail anew, so the fix must cover that too.
It was found too late for the searches that a change to recoveries needs.
