# Drops and borrowed reads, checked on real processes

Dropping silent members and reading through a peer had been checked by those who built them. A model tester that wrote neither listed what `docs/membership.md` and
`docs/joining.md` promise, and wrote faults against each promise. The witness in `testing/independent` recorded every request and answer, and checked the record.

Each cluster had 7 key nodes, at times 11, and 5 replicas in three regions, with a floor of 3, 4 or 5. Links were held to 1.5 MB/s, so that copying a store of 20 to 45 MB took several seconds.
That stood in for a large store. The faults were a throwaway script, and are not in the test suite.

## What held
In 16 runs with 54 faults and 250,991 requests, no write was lost and no answer was wrong.

| Promise | Faults |
|---|---|
| A drop loses no write, and the dropped return by themselves | Most nodes killed, paused, cut off or without power, at once and in waves. Some of the dropped were then emptied or rolled back |
| The dropped side answers nothing stale | A frozen majority with the registry's leader; sides that swap about when the drop is due; clones of dropped nodes; survivors that die in turn; random mixes |
| The floor and the third region keep their slots | Checked at each `node list` |
| No last holder is dropped | Survivors that had just been emptied; all old nodes lost while new ones copy; values damaged on every survivor |
| A cold start loses nothing | Power lost during a drop and after one, with two replicas rolled back |
| `recover` waits for nodes that could have gone on alone | An empty or old registry, with only the dropped, or only the survivors |
| A revocation holds | Of a dropped node, of its issuer, of a client during a drop, and of a frozen node that was copying |
| An issuer removes only its own, and no leaver takes the majority | Removals and `leave_on_stop` beside a dead majority |
| `/readyz` allows one stop | All seven nodes ended for good, each as soon as a new one was ready |
| A borrowed read is current, and within the caller's rights | Frozen and deaf lenders; late quorum checks; rotations, a disabled key and a stopped share beside nodes that copy |

## What did not
- [A recovery goes on from a majority that never heard of its removal](bugs/a-recovery-from-a-majority-that-was-removed.md). Two further runs were aimed at that, after reading the rule. They also show that the check sees a loss.
- [An issuer whose nodes were all dropped could not be revoked without `--unlisted`](bugs/an-issuer-of-dropped-nodes-was-unknown.md).
- An issuer's removal of four nodes was refused as a whole, since one had died before it had joined. The manual now says so.

## What this does not show
- **Times.** The machine's load average was 100 to 220 on 32 cores for most runs. Writes resumed 0.7 to 2.5 s after most nodes were killed, and 2.5 to 5.0 s after some or all of them fell silent.
  Five of the runs ended early, without their last read-back, because `status` did not say safe within 90 s. In three it named only lateness. In two, replicas were out of reach,
  which was put down to the load and not traced. Two other runs had refusals in that read-back, and two more, not counted, ended before their first fault.
- **Slow servers.** Only [the lab's workloads](two-untuned-workloads.md) tried those on purpose.
- **Millions of secrets,** and how many of the reads were in fact borrowed.

## A wrong guess
In one run, three secrets outlived their lifetimes by over 14 s, just after joins and a change of sequencer. The guess was that a copied state had lost its expiries.
But all three came through agents, and the logs showed that the machine's wall clock had stepped 46 s ahead. An agent sends its clock, and one that is ahead lengthens a lifetime, as `docs/api.md` says.
