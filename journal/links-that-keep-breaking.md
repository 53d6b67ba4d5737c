# Links that keep breaking

## Problem
A soak of 10 minutes once stopped writes for 31 s, most of them after the fault had ended. The fault was a host that drops, replays
or alters 1% of chunks each. TLS turns each into a broken link, so a busy link lives for about 30 messages, and takes two more
round trips to come back. Unlike a dead or cut-off host, this one is always almost working.

I blamed the registry's back-off, which had grown to 22 s. That explained how long the term was left, but not why it was stuck.
The same seed did not bring it back. A workload of nothing but this fault (`testing/workloads/tampering.toml`) did, at the first try.

## Three causes
**Two nodes could feed each other for ever.** A node with a gap asks a peer for blocks. A peer that is further behind does not
find the asker's tip, takes it for a fork, and answers from the applied height: blocks that the asker has. Any answer counted as
success, and whoever answered was asked again. The simulator had missed it, since it only demands progress in the end, and the next
term clears the gap. I found it by reading, from one clue: the stuck nodes never said that data was missing, so their questions
were being answered. A scripted test shows the loop; I did not trace it in a run.

Now an answer without news counts as a lack. A short gap is first put to the parent that showed it, whose link is warm. A lack
of blocks that are not anchored no longer makes a node refuse. No term gets more than 6 s, since nodes serve for 8.

That was a real fault, and fixing it hardly moved the figures.

**A leader with a bad host kept leading.** It heard a quorum at least once a second, so Raft kept it. It heard anchors late, and
ended one term after another for silence. So one hostile replica could stop writes for as long as it liked.

- *Give way after two failed terms* would cover any cause, but also overload, where another takeover does harm. Not built.
- *Make links reliable,* by resending after a redial, would hide the losses but not the redials, which are most of the time. Not built.
- *Count broken links.* A replica that loses links to a majority of slots within 2 s is the common cause. It is unfit to lead for
  10 s, which the hand-over for frozen clocks already knew how to act on. Kept.

**Nodes stayed with a bad replica for three round trips.** That is 200 ms, and the second round then makes a plain derive late.
Patience is now the usual wait, a quarter more, and four times the jitter. A broken link ends it at once. Since that errs more
often, a replica that still answers first is forgiven at once.

A broken link to the leader also starts an election after 20 ms instead of 300. If only one follower saw it, the others' loyalty
stops it. In the scripted test, the gap between anchors on losing the leader fell from 0.6 to 0.4 s.

## Figures
`tampering.toml`, each run alone on an 8-core virtual machine. Cells are the share on time, and the longest pause in writes.

| | Seed 1 | Seed 2 |
|---|---|---|
| Before | 99.40%, 4.4 s | 95.84%, 15.4 s |
| Without the loop | 99.14%, 7.7 s; 98.66%, 9.4 s | 98.01%, 9.4 s; 97.67%, 12.4 s |
| And a leader that gives way, and less patience | 99.79%, 1.6 s; 99.85%, 1.1 s | 99.56%, 2.7 s; 99.62%, 1.1 s |
| And the election after 20 ms | 0.7 s; the share was not noted | 99.54%, 1.9 s |

Six full hours of `soak.toml` followed, seeds 1 and 2 on each of three builds, and none broke a promise. On time were 99.84% and 99.81% with
these changes, 99.86% and 99.81% after the work on speed, and 99.86% and 99.79% on the release. Two more were stopped after 22 minutes, for a newer build.

That is far from 99.99%. In runs of 10 minutes, the largest remaining losses were derives when a whole region was cut off, lost power, had
full disks or was tampered with, and at nodes with frozen clocks. A fifth of the clients are plain ones, which wait for every confirm
and don't hedge. I take the late ones to be mostly theirs, but did not split the records by kind.
