# A plain recovery preferred a partial copy of a tail to the whole original

**Found by** a model, as a tester, on real processes: 3 of 3, and 2 of 2 on 0.6.0.

**How it showed.** Three nodes have stored one write. The sequencer H and node C have also stored a second, of 360 KB, which is acknowledged. The replicas and H go back to just before its anchor. C answers the roll call, and stops.
H leads over a link of 1 Mbit/s, so B [copies](../no-time-out-gives-up-a-member.md#keeping-what-has-landed) its own shorter tail, and H loses its disk before the rest lands. The admins run a plain `recover`, and C and the emptied H start.
The command exits with 0 and shows no loss, and the second write reads old.

**Cause.** A recovery ranks tips by term and height, so B's copy beat C's longer original. The emptied H counted among those that may have stored the copy, so nothing was doubted.

**A second way** showed while I checked the first fix by reading, and needs no emptied disk. A node showed only its highest tip, so H's own copy hid its original. If nobody else had followed that term, the recovery passed H over, and took another member's shorter chain.

**Fix.** `lead/inquiry/copies.rs` runs before the ranking. It looks only at chains whose branch no anchor has borne out, and that have every block known to be anchored.
It adds the originals that their disks hide, and drops each that an earlier term's chain outdoes by version. The ranking itself is as it was.

| Option | Verdict |
|---|---|
| Rank every chain by version | A term that the registry saw end may have left higher versions than the next, which was anchored. So an original counts only if the cold start cut its term short, as in `Tail::of` |
| Know a copy by its term, the branch's first | Only format 7 has that term. And no node saves a view on probation, so after a restart nobody may know it |
| Prove by hashes that the copy is the original's start | It needs a new field, so not format 6. And a node may have copied another, shorter tail |
| The node shows the original in the copy's place | It can't know whether the copy was anchored, and the recovery would then ask for a needless loss |
| Always ask for `--accept-loss` | Nothing is lost |
| **Drop the copy, and ask only if it may have writes of its own** | Chosen |

**A wrong guess.** I took a later branch's own writes always to have higher versions than any tail. But two branches that begin at one block leap by chance. So a chain counts as a copy only if it has no writes, or ends within one term's reach of the original.
Otherwise the recovery asks, unless the registry and every node show that its term anchored nothing.

**Format 6.** The original travels in the field that was used only for damaged states, and so only without a tip. Release 0.6.0 ignores it beside one. The first way is mended once the replicas are upgraded, and the second once the key nodes are too.

**Tests.** Both ways are in the simulator's `scripts/copies.rs`, and the registry's `copies.rs` has them at format 6 too. The tester's run on real processes was not repeated.
