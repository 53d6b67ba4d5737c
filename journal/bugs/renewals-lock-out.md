# Short runs never renewed, and a renewal took the file from its service

**Found by** a model tester of the clients.

**How it showed.** `agent --once`, run every second, was refused for good after one lifetime. `kedge renew` from root's timer left
a file that the service could not read.

**Cause.** The library first looked 2 s after its start. The new file kept only the old one's mode, and `login --out` not even
that.

**Fix.** If a renewal is due at the start, requests wait for it, up to 3 s, since a short job ends with its last request. A
rewritten credential keeps its owner, group and mode, or the command fails if it would lock a reader out.

**Cost.** A client that starts with a renewal due waits one login longer, and up to 3 s in an outage.

**Test.** `a_job_that_ends_at_once_renews_and_leaves_the_file_to_its_readers` in `crates/kedge/tests/truth.rs`, and the test in
`crates/files/src/replace.rs`.

**The first fix was wrong twice,** as a model tester showed. It refused an owner whose file had the group root, and so dropped
every renewal. Root's group now needs no keeping, and for any other the owner writes in place. And `login --out` followed any
link, so root's timer could be aimed at any file. A link now counts only if it is root's or the file's owner's.
