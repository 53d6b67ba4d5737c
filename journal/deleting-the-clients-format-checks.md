# The library and clusters below format 6

## The problem
Once [servers served only formats 6 and 7](serving-only-formats-6-and-7.md), the library's 25 checks for formats 4 and 5 guarded nothing that this release supports.
But nothing stops someone from pointing a new agent at an old cluster. With the checks simply deleted, it would send what those nodes can't decode: they end the connection, and a write is then reported as one that may have been applied.
Worse, a long import would be marked unfinished in a way that 0.5.0 takes for a retired version.

## Options
| Design | Why not, or why |
|---|---|
| Keep the checks | Each new feature would need its old arm, and CI builds no release that could test one |
| Refuse at the handshake | It tells what a node can read, and not the cluster's format. A node of 0.6.0 serves formats 4 to 6 |
| Take the lease, and fail each call at once | It needs a second state beside the lease, and one node's word would fail calls that another could answer |
| **Refuse a lease that names an older format** | Chosen. It is one match arm. The client asks other nodes and keeps asking, as after any refused lease, so it works again by itself after the raise |

A call fails as `unavailable` at its time-out, with the format and the remedy as its cause.

The beacon can stand in for a first lease, and names no format. So where the profile says that the cluster began below format 6, reads and writes wait for a real lease. Before, only dated ones did, and only if it began below 5.
Derives don't wait: they are the same at every format, so an old cluster may answer some, and rightly.

## What stays
- Nodes still give clients of 0.4.0 their own form of errors, leases and versions, and no pauses, since [those still read at format 6](old-clients.md).
- The library still decodes 0.4.0's lease, only to name its format in the error.
- `has_format`, for format 7.

Python's package lost two fallbacks, which took a 400 for an old server. One of them then skipped the step that keeps a batch whole. Now that 400 is the caller's error, as when a read of several pages goes through an agent of 0.4.0.

## Found on the way
Two mutations of the old clients' refusal had never been run. One named a match arm and the other half a call, so the mutated copy did not build, for any mutation. `run.py check` sees only that the text is there.

A third survived: its test's node had no lease of its own, so no derive there took the shortcut that the rule guards. A new test grants no confirm, and first shows that a client of 0.6.0 gets its key all the same.
