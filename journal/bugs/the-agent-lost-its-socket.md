# An agent that had lost its socket passed its probes

**Found by** a model tester. Cleaners empty folders for temporary files, and systemd removes a runtime folder that two units share.

**How it showed.** Once the file was removed, nobody could reach the agent. Both probes passed, and nothing was logged. At its stop it then removed whatever had that name, which could be its successor's socket.

**Cause.** It never looked at the path again.

**Fix.** After each second without a caller it compares the path's inode with its own, and listens anew by the same steps as at its start. If something else has the name, its probes fail and its log says why. It removes only its own file.
Failing the probes alone would not do: most agents have no probe, and a restart ends their watches.

**Also.** The check whether a caller still waits took an interrupted `poll` for a hang-up. It now polls again. That was found by reading, and has no test.

**Test.** `test_a_removed_socket_is_put_back_and_another_file_is_left_alone`.
