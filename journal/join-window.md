# The join window

## Problem
An anchor needs a majority of all registered slots, joiners included. If 140 nodes register with 60 at once, nothing is
anchored until 41 of them have the secret and store blocks. Letting them in slowly is safe, but all of them should hold
the secret within 10 s, and 200 nodes that start together should serve within 15 s.

## Options
The figures are simulated time from `crates/registry/tests/rules/joining.rs`: real replicas, round trips of 65, 80 and
140 ms, and scripted nodes that store blocks 200 ms after their first confirm. So they compare the policies, and leave
out CPU, disks and real exchanges. An idle sequencer anchors every 200 ms.

| Window, for 140 joining 60 | All hold the secret | Longest gap between anchors | Majority without any one region |
|---|---|---|---|
| None | 0.6 s | 800 ms | No |
| One joiner at a time | 66 s | 200 ms | Not checked |
| As many as keep the majority without the largest region, first come first served | 5.0 s | 200 ms | Lost once, 40 of 80 |
| The same, after a crowd has gathered for 150 ms, smallest region first | 2.8 s | 200 ms | Always |

The last is what runs. The first two were one-line edits to `room`, and were not kept. The third is the code before
"Let a crowd of joiners gather before the window opens".

No window is fastest, and its pause here is under a second. But the pause lasts as long as the slowest of 41 joiners
takes, which their hosts decide, and a region that fails meanwhile stops the cluster.

## What failed
The window already preferred the region with the fewest slots, and I thought that this kept regions even. The test showed
all 19 places of the first window going to the leader's region, because its registrations arrived 30 ms before the others.
With 39, 20 and 20 nodes, losing the largest region left no room at all, so the window fell to its minimum of one, and
that one joiner made 40 of 80. Waiting 150 ms when more nodes wait than fit cured both.

## Who counts as storing
The storers named in anchors looked like the natural evidence, but a sequencer anchors at the first majority, so a far
node may never be among them. The window goes by the nodes' reports as well. A report can be true and useless, when a host
passes it on and drops the blocks. So there are two steps back to waiting, both only while the members could anchor alone:

- After 0.6 s without an anchor, if those that store are too few, the joiners that don't store go.
- After 4 s, all joiners go, whatever they report.

A new joiner first gets 2 s. A cluster of one member needs its joiner's ack, so a fixed limit would keep a slow machine
out for ever. The limit doubles, up to 16 s, each time that a node is sent back, and the node waits as long outside.

## Genesis
Nodes that miss the anchor must come through the window, which from three members opens by one at a time at first. So the
leader holds the anchor back until registrations have paused for 0.5 s, or for 1 s if some node still lacks the secret,
and for 6 s at most.

| 200 nodes start over 3 s | All are members and anchors flow |
|---|---|
| Anchor at the first majority | 5.8 s |
| Anchor after a pause | 4.3 s |

On paper I had expected 12 s for the first, from 18 windows starting at three members. It is far less, since dozens of
nodes register while the first claim is still being exchanged. The pause stays, because it also spares those nodes a copy
of the state, but it costs every new cluster half a second, and the gain is smaller than I thought.
