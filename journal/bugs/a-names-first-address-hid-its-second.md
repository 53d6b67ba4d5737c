# A name's first address hid its second

**Found by** a model tester who read the code against its libraries' sources.

**How it showed.** Once the machines' names had IPv6 addresses whose ports were dropped, every admin command failed, and no restarted node served.

**Cause.** Servers and admins tried a name's addresses in turn, under one time-out for all. A dropped SYN gives no error, so the first took it all.

**Fix.** `net/src/tcp.rs` starts the next address after 250 ms, beside the first, as RFC 8305 describes.

**Cost.** None while the first address answers within 250 ms.

**Test.** `an_address_that_drops_packets_hides_no_later_one`, in that file.
