# The first working version

Tag `first-working`, commit 7e1edea96ea2dcd18c5f48c5c39e5a2ee6715c14. It is the first commit at which the main job ran on real
processes and every Rust test passed. Later versions are measured against it with `kedge-lab bench` and `kedge-lab run`.

## Its figures
On a quiet 32-core AMD EPYC virtual machine; medians of three runs. Loops are closed but for the last row.

| Work | Figure |
|---|---|
| Derive, HTTP/1.1, 256 connections | 28,200 per CPU-second |
| Derive, library | 1,009,000 per CPU-second |
| Batch | 3,356,000 keys per CPU-second |
| Read of 1 KB, 5 nodes | 768,000 a second |
| Write of 1 KB, 5 and 15 nodes | 40,000 and 28,800 a second |
| `kedge derive`, the whole process | 43 ms |
| Read and write across three regions, p50 | 70 and 201 ms |

## What was wrong with it
It gave no wrong answer under kills, pauses and restarts. Nearly all that was found afterwards needed a hostile host, a
rolled-back registry or 200 nodes, and each way of looking found faults that the others had passed over:

| Looked by | Found |
|---|---|
| [Simulation](what-the-simulator-found.md) | Forks and lost blocks after a rollback of the whole registry; livelocks in copying and genesis |
| [Reading](reading-against-the-sources.md) | A write that could apply twice; a revoked client that could go on writing |
| [An independent checker](an-independent-check.md) | Lifetimes that ended early |
| [Doubting a changed test](a-write-sent-again.md) | Writes sent again to a revoked sequencer |
| [Separate machines](running-at-scale.md) | Stalls and missed requests that loopback never showed |
