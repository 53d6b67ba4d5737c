# On a slow link a node never caught up

**Found by** a model tester of the core.

**How it showed.** At 500 KB a second, a node that lacked 20 MB had next to nothing after two minutes, while the links were full.

**Cause.** An answer has 3 or 4 MiB, and counted only within 5 s of its question. A question for blocks was also repeated after 350 ms, and again at each answer to a repeat, so the next answer queued behind copies.

**Fix.** The node times large answers, also those that come too late to be used, and waits twice that long before it repeats a question or gives it up. A dead peer sends no late answer, so it does not lengthen the wait.
An answer to a repeat prompts no new question. Letting the asker name a smaller size would have needed a new format.

**Cost.** While a link is slow, a question that is lost is repeated later.

**Test.** `gaps::a_node_catches_up_over_a_link_that_is_slower_than_its_first_patience`.
