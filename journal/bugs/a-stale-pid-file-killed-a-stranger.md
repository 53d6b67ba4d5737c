# A pid file from before a reboot got another process killed

**Found by** a model tester.

**How it showed.** The file named a number that another process now had, and the agent's SIGHUP ended that. The service counted as told.

**Cause.** The agent checked only that some process had the number.

**Fix.** A service writes its file after it has started, so a process that began over 3 s after the file's date gets no signal.

**The first design was wrong.** It took such a file for a service that is not running, and recorded the change as told. But a process's start is an uptime, and a file's date is wall time. After a forward step of the clock the real service looks younger than its file, and it would have kept its old secrets with nothing to show for it. So:

- It counts as a signal that fails. The agent tries again, is not ready, and its log says to touch the file if that is the service.
- The agent looks each second, and remembers the process that it has once found to be the service. A later step changes nothing.
- Process 1 is exempt. Its number is never another's, and such a file may be a part of a container's image.

**Test.** `test_a_pid_file_that_is_older_than_its_process_gets_that_no_signal`.
