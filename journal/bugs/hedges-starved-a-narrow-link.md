# Hedges starved a narrow link

**Found by** a model, as a tester of the clients.

**How it showed.** At 3 Mbit/s, 14 of 15 reads of one full page timed out, while plain HTTP got it.

**Cause.** An answer counted only once it was whole. So one that was arriving was hedged, the copies shared the link, and none ended in time.

**Fix.** A link notes how a long frame is arriving. A read is not hedged while that moves and will end in time. A first hedge can leave before the first byte comes, so of two copies that have taken 200 ms, the slower one's link is closed.
Fewer pages go together if the first was slow. A long write is not hedged while its stream keeps taking more, which `TCP_NOTSENT_LOWAT` shows.
At first it simply waited by its size. The next model tester showed that this made it 2.4 s late at a paused node on a wide link.
That tester also showed that pages which had timed out kept coming, and failed their retries. Their link is now closed.

**Cost.** A page's node that pauses mid-answer is hedged after 0.5 s. A write's wait on a narrow link and the number of pages have no test.

**Test.** `no_copy_shares_the_link_with_a_page_that_is_arriving` in `crates/client/tests/poor_links.rs`.
