# A starting service missed its signal

**Found by** a model, as a tester of the clients, from reading.

**How it showed.** A service read its files, a secret changed, and the service then wrote its pid file. It kept the old secret, and its agent was ready.

**Cause.** A missing pid file, or a dead process, counted as a service that would find the new files when it started.

**Fix.** After such a change the agent looks at the pid file each second. Once that names a process, it is signalled if it began before the change.

**Not chosen.** Signalling any process that appears. One that has no handler yet would die, at every ordinary start.

**Cost.** One look a second while the service is down. An agent that restarts meanwhile, or can't see the process in `/proc`, sends no such signal.

**Test.** `test_a_service_that_names_its_process_late_is_signalled_if_it_ran_at_the_change`.
