# The agent aborted if it could not write its log

**Found by** a model tester of the clients and connectors.

**How it showed.** With standard error on a full disk, the first warning ended the agent with SIGABRT.

**Cause.** The logger reports its own failure with `eprintln!`, which panics. So did the command's own notes. A full pipe would
have blocked the agent's one thread.

**Fix.** The agent's log goes through a queue to a thread of its own, and loses lines when that is full. The command's `eprintln!`
ignores errors.

**Cost.** The last lines before an exit can be lost.

**Test.** `a_service_hears_of_a_change_despite_a_restart_a_stale_pid_a_failure_and_a_full_log` in `crates/kedge/tests/truth.rs`.
