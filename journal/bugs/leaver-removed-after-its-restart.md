# After a planned stop and start, nodes were thrown out and looked healthy

**Found by** a model tester of the core.

**How it showed.** All key nodes were stopped, those with `leave_on_stop` last, and started again. The first anchor removed the new processes. They refused for good, with 200 on `/healthz`. At their stop they had logged only "stopped".

**Cause.** The mark `leaving` belongs to the slot, and a reboot kept it. `/healthz` was a constant. The warning on an unfinished leave came only at the server's own limit, which the node's shorter patience never reached.

**Fix.** From format 4 the registry notes which processes asked to leave, and a reboot takes that wish back. An admin's removal strikes the note, so no restart undoes it.
At any format, `/healthz` fails once a process is removed, revoked or replaced, and a node warns if it stops while its slot is still leaving. It does not exit: a supervisor's restart would undo `node remove`.

**Cost.** A field in the registry's state, in format 4. A liveness probe now restarts a removed node, which joins again unless it is revoked.

**Test.** `registry/tests/rules/reboots.rs`, and `kedge/tests/cut_off.rs` for `/healthz`.
