# The agent's port queued only 128 connections

**Found by** a model tester, who read the listeners beside their library.

**How it showed.** Of 600 connections to `--listen` while the agent was paused for 50 ms, the kernel dropped 471. Their derives took 1 to 1.9 s.

**Cause.** The agent took the library's default queue. The servers had their own function, in a crate that the agent does not use.

**Fix.** That function is now in `sockets`, and both call it. The Unix socket already had the kernel's largest queue.

**Test.** `test_a_burst_of_connections_is_queued_whole`.
