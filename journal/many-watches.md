# Many watches

**The problem.** Each watch was charged 16 KiB of its thread's 64 MiB, for a reply that it seldom has. A node took 7,500, and idle ones had other apps' lists refused. Each write also woke every watch of its app, and each then scanned the app's changes.

**A pool of their own.** A node takes 200,000, shared between apps like its connections. The charge was not idle caution: a watch held its reply while it waited for the disk's mark.
It now picks a version, waits for the mark, and only then reads the changes up to that version. So a waiting watch holds nothing.

**Waking.** One task for each app and thread reads the changed names, and looks up their prefixes in a sorted map. It also notes how far it has read, so that a watch that was not woken skips those changes at its next heartbeat.

| Not chosen | Why |
|---|---|
| Waking by prefix on the node's own thread | One write could then cost that thread 100,000 wake-ups, outside any app's share |
| Waking by prefix, without the skip | Each heartbeat would still scan all its app's changes, and a flood could push an idle watch out of the history |
| A trie | A sorted map finds all of a name's prefixes in a few steps, with no new dependency |

`kedge-lab bench --nodes 1 --registries 1 --watches N`, on six cores of a busy machine. Each watch has its own prefix in one app, and each of 200 writes a second concerns one. Every event is checked. The cores are all servers'.

| | Watches | Idle, cores | With writes, cores | From a write's start to its event, p99 ms | Memory, KB each |
|---|---|---|---|---|---|
| 0.4.0, three runs | 5,000 | 0.13 to 0.15 | 2.16 to 2.24 | 14 to 20 | 2.8 |
| After, three runs in turn with those | 5,000 | 0.17 to 0.19 | 0.67 to 0.70 | 5 to 6 | 6.1 to 7.0 |
| After, two runs | 100,000 | 1.6 to 1.8 | 1.9 to 2.1 | 14 to 98 | 5.1 |

**Price.** An idle watch costs a quarter more CPU and twice the memory. The later build also has the watch's date, its check of lifetimes and the one function for all requests, and lacks link-time optimisation; they were not timed apart.
The idle cost is the promised heartbeat, 1.25 a second for each watch.
