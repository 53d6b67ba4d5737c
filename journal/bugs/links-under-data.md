# A link under `data/` gave away the platform key

**Found by** a model tester of backups.

**How it showed.** A symbolic link named like an audit file made `audit export` hand the node's platform key to an auditor. A link in place of `secret` was copied into
`set-aside/` where hard links failed. A named pipe held an export for ever.

**Cause.** Files under `data/` were opened by path, with the standard calls, which follow links and wait for pipes. The replica's log and its admin log were also read whole, whatever their size.

**Fix.** The crate `folder` opens a folder once and reaches its entries by name, with `O_NOFOLLOW` and `O_NONBLOCK`, and takes only regular files. New files replace their name
and are made with `O_EXCL`. The store, the audit trail, the replica's log and the admin log use it, and every whole read has a bound. `data` itself may still be a link.

**Hard links** look like any file, so the first fix left them. Counting a file's names is no defence, since the planter can remove one after the node has opened it. But only the audit export hands
out bytes unchecked, and it now gives nothing of a file that does not begin with a batch's header. At first that hid a whole file behind one bad byte, as another model tester found, so the second batch's header counts too. Nothing is written through a name that the process did not make, but for the ballast, which must bear its mark.

**Cost,** not measured: a few more system calls for each file that is opened. `data/audit`, `data/set-aside` and `data/admin-log` may be mounts, but no longer links.

**Tests.** `folder`'s own, `a_link_is_neither_read_nor_copied_aside`, `audit/tests/planted.rs` and `no_link_is_read_or_written_through`.
