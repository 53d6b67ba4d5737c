# The 66th restore of one backup began above 2^53

**Found by** a model, as a tester.

**How it showed.** Its versions were no longer exact in JSON, and nothing said so.

**Cause.** Each restore skips from [the last one's note](a-second-restore-began-lower.md), by at least one era.

**Fix.** A restore that only the note would take past 2^53 is refused, and names the file to remove. A drill does not skip from the note. If the backup's own versions are that high it must still open, so the command says so.

**Cost.** None.

**Test.** The end of `a_second_restore_begins_above_the_first_ones_recoveries`.
