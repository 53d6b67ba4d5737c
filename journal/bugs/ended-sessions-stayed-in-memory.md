# Ended sessions' secrets stayed in a node's memory

**Found** by a model that recorded 40 commands' datagrams, waited 100 s, and read the node's memory as root. It opened 5 of those sessions, and so read a secret that had been erased.

**Cause.** rustls moves its key schedule from one state's box to the next, and wipes only the last copy. The others stay in freed memory and on the stack, until other work happens to overwrite them.

| Option | |
|---|---|
| Patch rustls to box its secrets | A fork, and it would mend one library |
| Wipe only what a handshake frees | It needs an allocator of our own, and the project has no unsafe code |
| **Wipe all that is freed** | Chosen, with the crate `zeroizing-alloc`. It ends the whole kind, for values and for the agent too |

Each client thread also wipes 256 KiB of its stack once a second.

**Cost.** Requests for each second of the servers' CPU, in thousands, from development builds in turn on a busy machine. Each is the median of three runs of 2 s, and the range.

| | Before | After |
|---|---|---|
| Derives | 740 (703–771) | 718 (706–795) |
| Reads | 67.7 (63.8–69.2) | 63.0 (58.2–66.7) |
| Writes | 3.78 (3.47–3.99) | 3.46 (3.36–3.58) |
| Lists | 4.57 (4.22–4.90) | 4.16 (4.05–5.18) |

So it may cost up to a tenth, although all ranges overlap. A buffer that grows is now always copied.
A program that embeds the library has its own allocator, so its memory is as before.

**Test.** `python/tests/test_memory.py` searches a node for every secret in its client's key log. `mended/ended_sessions_leave_memory.py` does the like for datagrams, on request.
