# A script's `time set` took any clock

**Found by** a model tester of the project's defaults.

**How it showed.** From a machine whose clock was a day off, `time set` moved a true cluster time by a day. The first fix asked a question, but only at a terminal.

**Cause.** Nothing compared the admin's clock with another.

**Fix.** Away from a terminal, a move of over a minute needs a majority of all members' clocks to agree, or `--yes`. The question at a terminal says how many do.
At first it took the median of the live ones, and a model tester showed one of three deciding.
Key nodes report their clocks at every format, and the replicas don't. Their hosts gain nothing by lying: the time that is set is still the admin's.

**Cost.** A script that sets the time before the servers' clocks must add `--yes`. The refusal takes 5 s, in case they have just been set.

**Test.** `a_script_sets_no_time_that_the_key_nodes_clocks_dispute`, in the lab.
