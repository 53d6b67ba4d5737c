# One caller through each interface

`python/interfaces.py` times a lone caller through the command, HTTP/1.1, HTTP/2, the agent and the Python client, on a
development cluster of three nodes. These are the medians of three alternating runs on a quiet 32-core machine, in ms.

| | 0.1.0 | 4a2629a |
|---|---|---|
| Command: derive | 5.7 to 6.7 | 6.2 to 7.8 |
| Command: put 64 KiB | 9.1 to 10.4 | 10.0 to 11.5 |
| Command: `exec` with 40 secrets | 8.2 to 9.4 | 8.4 to 8.5 |
| Command: import 50,000 | 424 to 598 | 533 to 561 |
| Command: list 50,000 | 42 to 45 | 22 to 24 |
| HTTP/1.1: derive | 0.47 to 0.48 | 0.47 to 0.54 |
| HTTP/1.1: put 16 B | 1.7 to 1.9 | 2.0 to 2.3 |
| HTTP/1.1: put 64 KiB | 2.7 to 3.2 | 3.2 to 3.5 |
| HTTP/2: get 64 KiB | 0.68 to 0.86 | 0.72 to 0.98 |
| Python through the agent: derive | 0.32 to 0.37 | 0.34 to 0.41 |
| The same: 1,000 derives | 7.2 to 7.8 | 7.3 to 13.5 |
| The same: list 50,000 | 81 to 112 | 59 |
| The same: from a write to its watcher | 1.7 to 2.2 | 2.1 to 2.4 |

The worst gap does not show on loopback. A listing took one round trip for each 1,000 names, so 50,000 would take 3.3 s across
regions, fifty times the floor. Later pages now hold up to 20,000 names or 512 KiB, which makes that four round trips for short names. They are read
1,000 at a time, so that other apps get their turns. Splitting the name space in the client was the alternative: it needs no change
in the server, but wastes a page on each wrong guess, and each library would need its own copy.

A lone write is 0.2 to 0.4 ms slower than in 0.1.0. I did not find out why.

On a crowded machine a 64 KiB put from the command once took 48 ms, which looked like a delayed ack. It did not recur on the quiet one.
