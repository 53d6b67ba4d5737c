# Reads wait as bytes, and marks wait for the next block

Against 0.4.0, reads had fallen from 95 to 86 thousand a CPU-second, and a lone write had risen from 2.6 to 3.0 ms. [No cause had stood out](waits-for-memory.md).

## Reads
Profiles of both builds differed in one place. The futures of waiting reads took 5.1% of all samples, and in 0.4.0 3.9%; counting each answer took 0.9% more.
[One function now answers every request](one-way-for-a-request.md), so a read's future has room for every kind of request, and for the client's clock.
Hundreds are written, wait for their quorum check, and have left the cache when it returns. That is my reading of the profile, since this machine counts no cache misses.

| Option | Verdict |
|---|---|
| Trim the futures | Done twice before, and it won back little |
| **Keep the frames' bytes, join the round once for all that came together, and then make eight futures at a time** | Kept. Each still goes through the one function, which is given the ticket |
| Poll each new future in place, and not among the connection's others | Not built. A pause for other apps would be lost, so 128 signatures could hold the thread |
| Fetch an index leaf's cache lines before walking it, since that walk is 3.8% | 61 thousand reads against 62 without. Dropped |
| One code unit for each crate | Its build was stopped after five minutes, and it was not timed |

The hosts were so uneven that runs in turn differed by a third. So two builds ran at once, on five cores each, and swapped cores each time:
`kedge-lab bench --only get,hmac --seconds 4 --client-threads 2`, six pairs.

| Requests for each CPU-second, median ratio and range | Reads | HMACs |
|---|---|---|
| Over the build before | 1.07 (1.00–1.14) | 1.17 (1.09–1.26) |
| Over 0.4.0 | 0.99 (0.93–1.02) | 1.35 (1.18–1.40) |

**The price.** Each frame is decoded twice. A read is charged, and a bad name refused, after the check and not before, so across regions that refusal takes a round trip.
An app that is past its rate already is still refused at once.

## A lone write
Since [reads wait for marks](reads-wait-for-marks.md), every node syncs each block's mark, where only the writer's node did. The next block then waits behind that sync, and on one machine all five share a disk too.
The syncing threads' share of a lone writer's profile had risen from 21% to 25%, and is 21% again.

| Option | Verdict |
|---|---|
| Hold every mark that no write or read waits for, for 3 ms | Built first. Two tests showed its price: a watch heard of each sporadic write 3 ms later, and a leased use of a new key fell back to a check. By arithmetic, a disk whose sync takes 5 ms would have lost more than before |
| **Hold it only while changes come under 10 ms apart, and for as long as the last gap** | Kept. The next block's sync then has it. A read's quorum check, or a write, ends the hold at once |

In such a run, a watch at a node with no other requests hears up to 10 ms later. No answer is given earlier than before, so the promise is as it was.

`kedge-lab compare --seconds 2`, four runs of each in turn, on a crowded host. The last column has both changes, which touch different rows.

| | 0.4.0 | Before | After |
|---|---|---|---|
| A lone write's median, ms | 3.8 (3.5–4.9) | 3.8 (3.5–6.2) | 3.6 (3.2–3.7) |
| Thousand reads a CPU-second | 60 (52–65) | 57 (46–60) | 62 (56–71) |
| HMACs | 58 (52–77) | 75 (72–81) | 81 (72–88) |

The write's gain lies within that noise. In [the release](figures-of-0.5.0.md) a lone write is level with 0.4.0's, and reads are 3 to 8% behind.

## What is left
In one pair of profiles a read took the client threads 6.5 µs, and 6.0 in 0.4.0. Decoding twice is about 0.15 of that, copying and growing buffers 0.1, and timing its phases about 0.05. None of Kedge's functions grew by more than 0.09.

Polling a confirmed get once in place, so that it seldom joins the connection's other futures, gained 1.7% at the median of 12 pairs, and won 11. It came after the release's checks had begun, and was left out. It is commit 923612d8.
