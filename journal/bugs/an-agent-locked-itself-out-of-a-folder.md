# An agent locked itself out of a folder that it had taken over

**Found by** a model, as a tester of the clients.

**How it showed.** An agent was restarted with a new prefix that had the same files. From the next change on it said that a running agent kept the folder for another prefix.

**Cause.** Equal files needed no new version, so the version kept the former prefix's name, and the agent held its claim on that.

**Fix.** Another prefix's version is always replaced.

**Cost.** None.

**Test.** `test_a_folder_follows_a_new_prefix_that_had_the_same_files` in `python/tests/test_rendering.py`.
