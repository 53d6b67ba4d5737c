# One bad sector hid the rest of an audit file

**Found by** a model tester of the disks.

**How it showed.** After damage to a file's first bytes, `audit export` gave none of its records, not even those added afterwards, and called
the chain cut off. Damage to any later batch's length hid all that followed it. Making room then dropped those records for good.

**Cause.** Three readers each walked from one length to the next, and stopped at the first that was wrong. The export also took a file for a
planted one unless its first or second batch had a good header. An earlier fix had only added the second.

**Fix.** One reader cuts a file into batches. Where a length leads to no header of the file's chain, it searches for the next one. A file is
the node's own if it has such a header anywhere. A resumed export starts after the last batch that its reader has, so old damage is told once.

**Not taken.** Trying each header's whole length against the key: a planted file of headers would take quadratic time. Skipping a sector that
gives a read error: that may pass, and the cursor would have moved. The export fails, and now names the file.

**Cost.** An export reads the whole of the file that it resumes in, 64 MiB at most. Not measured.

**Test.** `crates/audit/tests/damage.rs`.

**The fix could panic,** as the fuzz target `audit` showed: a header within the first bytes of another left a piece that was shorter than its prefix. Such a piece now
counts as damage. `no_input_breaks_a_parser` shows it.
