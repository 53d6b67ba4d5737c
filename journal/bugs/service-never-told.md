# A service never heard of its new secret

**Found by** a model tester of the clients.

**How it showed.** The file changed, and the service kept the old password: after a restart of the agent during a reload, after a
refused watch, and with a stale pid file. `--on-change` also left its programs running after its 60 s.

**Cause.** That a change was untold was known only in memory, was passed on only after the watch had started, and was forgotten at
the first failure. A failed signal skipped the command. Only `sh` was killed.

**Fix.** A mark in the folder is made before the rename, and removed once the service has heard. The signal and the command are
each repeated until they work. A pid of no process is a service that is not running. The command has its own process group, which
ends with it.

**Not taken.** Telling the service at each start of the agent. With `--signal TERM` that would restart it for nothing.

**Cost.** A service can be told twice. A command that always fails is run every minute.

**Test.** `a_service_hears_of_a_change_despite_a_restart_a_stale_pid_a_failure_and_a_full_log` in `crates/kedge/tests/truth.rs`,
and the test in `crates/agent/src/telling.rs`.
