# The store's random test failed once in a few thousand cases

**Found by** one run of `no_harm_gives_a_wrong_answer_and_all_of_it_heals`.

**How it showed.** After each start the test demands that a glance at the log's end gives the header that the store has opened with. The glance said height 2, and the store 0.

**Cause.** The checkpoint's first frame was damaged, and the only segment after it was gone. A start replays nothing from before its checkpoint, and a glance goes on to earlier segments.

**Fix.** In the test. The glance is evidence against a registry that went back, and that header was anchored, so it is right to keep it. In that case the test now demands the header of the same disk without that checkpoint.

**Cost.** None.
