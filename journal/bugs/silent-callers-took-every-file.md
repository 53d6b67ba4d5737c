# Silent callers took every file of a server

**Found by** a model tester of overload, on real processes with a limit of 1,024 files.

**How it showed.** 1,100 connections that sent nothing, and had no credential, were held open to the replicas' ports. Each replica exited when
it next replaced its log. At a key node's peer port they made the node blame its disk at each new segment.

**Cause.** The client port fitted itself to the limit on files, but the links between servers had fixed bounds, 1,024 handshakes and 2,048
strangers' links, whatever the limit. And a handshake that was ended to make room was only asked to end, so new ones could outrun the closing.

**Fix.** A server tells its links how many files strangers may hold: half of a replica's or an authority's limit, and at a key node a third of what
clients leave. A new handshake waits until the one that it displaces has closed its file (`net/src/handshakes.rs`). With few places a flood would
displace honest callers in mid-handshake, so those that have sent nothing go first.

**Cost.** A key node keeps 4,096 files from its clients, where it kept 1,024, or half of the limit if that is less.

**Test.** `silent_callers_hold_only_their_part_of_the_files_and_displace_no_handshake` in `net/tests/links.rs`.
