# When to end a term

## Problem
A dead sequencer should cost under 1.5 s of writes. But a takeover is itself load: the new sequencer sends the backlog to
every node again. A limit that is short enough for the first can feed the second.

## First rule, and how it failed
End the term after 0.3 s without an anchor if the sequencer's link broke, after 0.7 s if it is silent, and after 1.4 s if it
still reports. Only the last limit doubled on repeats, since I took silence to mean death.

Then 200 real nodes ran on one overloaded machine. The registry ended 136 terms, 125 of them for silence, and a burst of
2,000 writes took 100 s. No answer was wrong. The logs also showed a claim dropped 1.4 s after the first leader was
elected, by a timer of 3 s. So the leader's time ran *fast*.

The cause was the defence against a frozen clock, which follows the clocks in the nodes' reports while the host's own
reading stands still. The driver reads its clock once for a batch of messages. Under load a batch held seconds of reports,
which looked just like a freeze, and each node's backlog was added on top of the last one's. The scripted tests had missed
it because their replicas never fall behind.

## What runs now
- The clock counts as frozen only after four batches with one reading.
- Silence counts only while most other members are heard. Otherwise it is the leader that hears late.
- Every failed term doubles the limits, up to 16 times, until anchors have been steady for 5 s. The limit for silence
  starts doubling one failure later, since machines often die in pairs. No limit passes 6 s, for the reason in
  [links that keep breaking](links-that-keep-breaking.md).

The first and last have tests that failed before the change. With the limit of 6 s, 200 nodes ran on one idle 32-core machine again
(`smoke.toml --nodes 200`): 2,000 secrets loaded in 0.7 s, every request was on time, and the only term to fail was that of the killed sequencer.

The longest gaps between anchors were the same as before, and [later fell](links-that-keep-breaking.md). They are simulated time, from
`crates/registry/tests/rules/terms.rs`, with round trips of 65, 80 and 140 ms and a block every 200 ms:

| Lost | Gap |
|---|---|
| The sequencer, and its link breaks | 0.6 s |
| The sequencer, silently | 1.0 s |
| The registry's leader | 0.6 s |
| The region with both | 2.0 s |
