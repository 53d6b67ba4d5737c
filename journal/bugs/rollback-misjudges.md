# `rollback` left bad values, revived hidden ones, and exited with 0

**Found by** model testers of the clients and of backups; two of the cases began from the project's own records.

**How it showed.** It served a leaked password that had been hidden at the time and undeleted since, or that the agent of 0.1.0
had deleted. It left a secret that was erased and put again, or one that an earlier rollback had hidden and brought back. It
dropped a hidden secret's lifetime. After a restart of the nodes, or at the app's read rate, it missed erased secrets and exited
with 0. A second run called a restored secret lost.

**Cause.** It judged by histories, which have no erasure and no undelete's time. For erasures it watched from a version that it
guessed from the dates of other writes, and took each delete event for one, a hiding too. Every doubt ended in exit 0.

**Fix.** A node's recent changes now each bear a date, and what a read gave before and after: nothing, or 32 bits of the value's
keyed hash. A new query gives those after a time, and says if some are forgotten. So the first change after the time tells what
the secret was, and the history only has to supply the bytes. Equal hashes show that a secret whose old version is gone is as it
was. Without all the changes it goes by the history, leaves alone what it can't judge, and exits with 3. So it does for a version
that was dated while cluster time was ahead. A block's audit records now bear its writes' own date, since that dates an erasure.

**Not taken.** Storing each undelete's time in the record, in format 4. It would not show erasures, nor anything from before the
raise. Keeping one version more at a restore, which breaks `max_versions`.

**Cost.** 20 bytes more for each of a node's 200,000 recent changes, and a little work for each write; not measured. No format
changes, but the key nodes must run 0.4.0. A rollback to before what the nodes remember never exits with 0. One time in four
billion, a secret whose old value is gone is taken to be as it was.

**Test.** `crates/kedge/tests/rollback.rs` compares it with what reads gave at that time, under random puts, deletes, undeletes,
lifetimes and earlier rollbacks. The model of `crates/kedge/tests/http/model` knows the same.
