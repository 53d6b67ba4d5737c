# The simulated admin never named a node twice

Disasters 9600106 and 9600629, with witnesses, failed with "a recovery does not end", on the change that [let the note name its restarts](a-loss-was-shown-as-everything.md). That change had no part in them.

The admin ordered `--keep` for a node that was off. `status` said to "start it, or name another", and the admin ruled that node out for the rest of the incident. It was then started, and was the only one that `status` offered.
The product's advice was right at each step. The admin now forgets its verdict on a node when that node starts.

The scene is `the_admins_name_a_node_again_that_was_off_when_they_first_named_it`. It fails with the same words without the change.
