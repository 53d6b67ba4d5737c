# A listing waited for its own memory

**Found by** a model that tested Vault's port in 0.7.0.

**How it showed.** A list over 100,000 secrets got 429 after 8 s, although its answer was 100 folders. The app's other reads at that node got 429 meanwhile.

**Cause.** Each page stayed charged until the answer, at 640 bytes a name. When that had used up the app's share, the next page waited for it.

**Fix.** A page is given back at once, and only the names that stay are charged. Those may take half of what is free, so the next page and the app's reads have room. A listing that can't keep its names fails at once, and never waits. Over 30 MiB it gets 413, since no repeat could help. No listing that 0.7.0 could answer is larger.

Never waiting between pages was no option, since a long listing must wait for its app's rate.

**Cost.** An app that already has half of a thread's memory gets 429 for a listing of more than one page.

**Tests.** `a_listing_keeps_only_the_names_that_it_will_give`, `a_listing_that_could_never_fit_is_not_told_to_try_again` and `what_is_kept_between_steps_leaves_room_for_the_next`.
