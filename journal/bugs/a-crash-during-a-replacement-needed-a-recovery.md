# A crash during `registry replace` needed a recovery

**Found by** a model, as a tester of the operator's tools.

**How it showed.** Another replica restarted just after the order. The command gave up, its folder could not start, and the second run that it advised needed a quorum.

**Cause.** The order shuts the old machine out before the new folder has its root, and the quorum then takes the new replica. A replica that has applied the order gives the root without a quorum, but the command asked only once a quorum had told it of the order.

**Fix.** If the order's outcome is unknown, the command asks for the root all the same. A second run with the same `--out` finishes a folder that lacks it, and orders nothing.

**Cost.** A run whose order did not pass can take 15 s longer to give up.

**Test.** `a_second_run_finishes_the_folder_without_a_quorum` in `crates/kedge/tests/replacing.rs`. The first run's race was checked only by the tester's script.
