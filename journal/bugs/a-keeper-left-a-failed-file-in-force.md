# A keeper could leave a withdrawn file in force

**Found by** a model, as a tester of the clients, from reading.

**The problem.** `publish --follow` sent a new file and got no answer. The file went back to the former one, which the keeper took for published, so the new keys could stay trusted.

**Cause.** It took a failure for "not applied".

**Fix.** It forgets what it has published before each try. That costs one more request after a failure.

**Test.** `a_keeper_publishes_its_last_file_again_after_another_has_failed`.
