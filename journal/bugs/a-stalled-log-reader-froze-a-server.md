# A stalled reader of the log froze a server

**Found by** a model tester, by reading.

**How it showed.** With standard error a pipe that nobody read, a server's next log line never returned. Most lines come from the protocol's thread, so the server stopped.

**Cause.** Log lines were plain blocking writes.

**Fix.** A server asks the kernel whether the pipe or socket has room, and drops the line if not. It says later how many it lost.
The agent has a thread for this. A server does not, since it would then lose its last lines when it aborts, and those matter most.

**What is left.** A write to a file always counts as ready, and can wait if its file system hangs.

**Cost.** One more system call for each line.

**Test.** `a_stalled_reader_costs_lines_and_is_told_how_many` in `server/src/log_lines.rs`.
