# A link under `data/` gave away the platform key

**Found by** a model tester of backups.

**How it showed.** A symbolic link named like an audit file made `audit export` hand the node's platform key to an auditor. A link in place of `secret` was copied into
`set-aside/` where hard links failed. A named pipe held an export for ever.

**Cause.** Files under `data/` were opened by path, with the standard calls, which follow links and wait for pipes. The replica's log and its admin log were also read whole, whatever their size.

**Fix.** The crate `folder` opens a folder once and reaches its entries by name, with `O_NOFOLLOW` and `O_NONBLOCK`, and takes only regular files. New files replace their name
and are made with `O_EXCL`. The store, the audit trail, the replica's log and the admin log use it, and every whole read has a bound. `data` itself may still be a link.

**What is left.** A hard link is a file like any other. Making one needs the key's own file system and the right to read the key.

**Cost,** not measured: a few more system calls for each file that is opened. `data/audit`, `data/set-aside` and `data/admin-log` may be mounts, but no longer links.

**Tests.** `folder`'s own, `a_link_is_neither_read_nor_copied_aside`, `audit/tests/planted.rs` and `no_link_is_read_or_written_through`.
