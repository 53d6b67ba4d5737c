# Python's long write never ended on a narrow link

**Found by** a model, as a tester of the clients.

**How it showed.** At 3 Mbit/s, each write of 720 KB ended as unknown. Plain HTTP took 2.7 s.

**Cause.** A node got one second to answer, while the body was still on its way. The retries then shared the link.

**Fix.** It gets one more second for each 250 KB, much as in the Rust library.

**Cost.** The longest write leaves a silent node about 5 s later.

**Test.** `test_a_long_write_is_not_sent_again_while_a_narrow_link_could_carry_it`.
