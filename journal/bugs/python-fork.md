# After a fork, Python's `get` gave another secret's value

**Found by** a model tester of the clients.

**How it showed.** A server used its client and forked workers that had threads. In 7 of about 1,600 forks, parent and child then
each got values of other names, with no error.

**Cause.** The child's first thread noted the new process id, and only then dropped the parent's idle connections. A second thread
in between saw no fork, took one and kept it. Two processes then read each other's answers. An open watch was shared in the same
way, so each process got only some of its lines.

**Fix.** Nothing has to notice a fork first any more. Each idle connection bears the process that made it, and no other takes it.
A process is its id and a count of forks, since ids come round. The pool has no lock that a fork could leave held; the retry
budget and a login's locks and thread are kept for each process. A child opens its own stream for a watch, from the last version.

**Not taken.** A hook from `os.register_at_fork` alone. Servers that fork from C don't run it.

**Cost.** One `getpid` more for each request. Not measured.

**Test.** `python/tests/test_transport.py`: a trace function runs a second request at each of the first steps of the child's
first, so the race is certain.
