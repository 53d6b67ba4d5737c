# A new file of calls lacked the old ones

**Found by** a model that removed an agent's folder after a write. The agent restarted as another app, and the repeat of that write applied there too.

**Cause.** An earlier fix made the file anew at the next note, from what the file had, which was nothing.

**Fix.** The writer keeps what the file should hold, and looks for the file each second and at a stop.

In its first form, two agents with one file each replaced it every second, as a second model found. One that finds another file in the place now appends to that.

**Cost.** Up to 5 MB of memory. An agent that is killed within a second of the removal still forgets, as does one whose container goes. That stays a known issue.

**Test.** `a_file_that_was_removed_comes_back_with_the_earlier_calls`.
