# Spares kept new clients out

## How it showed
In `collapse-cpu`, 4,000 clients start within 12 s at six nodes on one core. Now and then [up to 16% of their requests were late](../cases-before-0.5.0.md#the-cases), and with 0.4.0 none.
A bisection had failed, since it came and went. I had blamed the soundings. With 6,000 clients it came every time, and the nodes made as many handshakes as there were new clients.

## Cause
Handshakes filled the core, and two of three were for spares. The node took itself for short, and had the kernel ignore callers at random, first dials as often as spares.
It turned spares away only when requests queued, which they did not. So the few places went to clients that had a node already.

## Options
On time in the 5 s after 6,000 clients had started. Two runs went side by side on a busy machine, and one side's core proved to be the slower. Commas separate runs.

| | The quicker core | The slower |
|---|---|---|
| 0.4.0 | 85 (the load stalled; 100 until then), 100 | 100, 100 |
| Before | | 81, 72 |
| Clients put off their spares, alone | | 81 |
| Nodes turn spares away from a wait of 0.6, alone | 99.1 | |
| Both | 98.3 | |
| The nodes' part, and a caller that is turned away takes one place, not four | | 77 |
| **All three** | 99.9, 100, 100 | 95.1 |
| And short only from a wait of 0.9 | 100 | 98.2 |
| And three times the places | 100 | 92.5 |

The wait of 0.9 was not kept: `toll/plain-3x.toml` then ended a term in two runs of two, against none in two.
`toll/arrivals-5x.toml` had 56 and 58% on time before, and 60% with all three.

A second reader, a model, saw that the pause also kept clients from nodes that had just been added, and that a busy region abroad delayed a spare at home. Both are mended. The first has a test, which I did not see fail.

## The way home
When 8,000 start in one second, most land abroad. Their dials home were no spares, and TCP repeated them, so they outnumbered the clients that had no node yet. In a crowd they now count as spares.
From 15 to 18 s after the start, 91.0, 97.8 and 93.7% were on time without that, and 96.2, 99.4 and 100% with it, in turn. The cost: such a client stays abroad for as long as its own region's nodes are busy. No test holds this rule.

With all of this, `collapse-cpu` passed at 9f661d51, in its one run: a capacity of 28,000 a second, 174% of it at twice that, and the sudden fleet all on time.
Before the last change it had failed once, on a far busier machine: 84.9% for the sudden fleet, and 3 s after the stall.

## What is left
On a core that is quite full, 0.4.0 still does better here, because it has no filter. Six nodes on one core wait for each other, and that looks like packets that take the core.
A client of a busy node can be without a spare for up to 48 s after the node has room again. If its node fails then, it needs a handshake first.
