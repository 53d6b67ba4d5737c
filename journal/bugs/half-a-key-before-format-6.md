# Before format 6, half an imported key was in use

**Found by** the model that [took the marks out of format 5](an-imports-marks-became-retirements.md).

**How it showed.** A quota stopped an import of 60 versions, and the key signed with an early one.

**Cause.** Release 0.5.0 takes at most eight versions in a write, and has no mark that only an import clears.

**Fix.** Before the raise, an import or a restore is refused unless one write adds all its versions. A disabled key's restore no longer begins with its first version alone.

**Not chosen.** Disabling the key meanwhile stops a live key's decryptions, and a repeat could not tell that from a user's order.

**Cost.** A longer key can come only after the raise.

**Test.** `at_format_5_an_import_adds_all_its_versions_in_one_write_or_none`.
