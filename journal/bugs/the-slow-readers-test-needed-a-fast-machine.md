# The test of slow readers needed a fast machine

**Found by** a run of all tests at a load of 120 on 26 cores, where it gave up after 120 s.

**Cause.** It opens connections that never read until the node refuses one for memory. A node has 64 MiB for each thread, and cuts such a reader off after 10 s.
With 11 threads, about 500 answers had to be made within those 10 s. A busy machine made fewer, so the memory never filled. This is by the figures: the node's metrics of that run were not kept.

**Fix.** The test's node has two threads, so about 90 answers fill it, however many cores the machine has. The assertions are the same. With one, which a second reader found too few, it took 14 s at the same load.

**Test.** `answers_that_are_never_read_count_in_their_apps_memory_until_it_is_cut_off`.
