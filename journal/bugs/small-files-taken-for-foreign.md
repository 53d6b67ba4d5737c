# A small file that could not be read was taken for a missing or foreign one

**Found by** model testers of the core, and of crashes.

**How it showed.** After 8 s of I/O errors and a restart, every node's master secret was in a file called `secret.unreadable-…`, which the manual said to remove.
One failed read at a boot left a node without its secret for good. And a view of over 16 MiB, which a million revoked clients make, was set aside and written again every 5 s, and
never read at a boot.

**Cause.** `read_sealed` gave `None` for an I/O error, for a large file and for a foreign one alike. The old file was renamed before the new one was written.

**Fix.** A read now says opened, strange or absent, or fails. A failure is reported and tried again, and a node with an unread secret neither mints one nor tells a recovery that its disk is empty.
A file is set aside only after its replacement has been synced and read back, and for I/O errors only after 5 s of them, which is how a bad sector heals. A boot that finds no file that opens
also tries the draft and those set aside, which mends what 0.3.0 left. The bound on size is 256 MiB, for writing as for reading.

**Cost.** A boot waits up to 5 s for a view that it can't read.

**Tests.** `node/tests/rules/outages.rs`.
