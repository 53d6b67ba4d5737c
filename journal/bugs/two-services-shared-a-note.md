# Two services shared a note of what they were told

**Found by** a model, as a tester of the clients.

**How it showed.** Two services in different directories each had `--pid-file service.pid`. The one whose agent restarted during a change was never told.

**Cause.** A service's name was a hash of the path as it was typed. A command with relative paths had the same fault.

**Fix.** The hash is of the absolute path, and of the command with its directory.

**Cost.** Such a service is told once more after the upgrade, and its former note, an empty folder, stays.

**Test.** `test_services_in_two_directories_are_each_told` in `python/tests/test_rendering.py`.
