# The shipped HAProxy file never failed over to another region

**Found by** a model tester who read HAProxy's manual, and delayed packets through a TUN device.

**How it showed.** With 65 ms to the other region, every `backup` server was down from the start, and none of 45 derives passed after the home node died.

**Cause.** HAProxy gives a check the lesser of `timeout connect` and `inter` to connect, and `inter` was 50 ms. The lab hid it: its delaying proxies
accept a connection at once.

**Fix.** The `backup` lines have `inter 500ms`, and the file says why. The lab takes those options from the file.

**Two more from the same reading.** HAProxy did not start while any one name failed, and now leaves that node out. `haproxy -c` shows both. It still looks names up only at its start, which the file now says: with a `resolvers` section, an outage of the name server takes every node out.
And systemd takes a death by SIGHUP for a clean exit, so the unit did not restart such a server. It now names that signal. That follows systemd's manual, and was not run.

**Cost.** A far node's failure is noticed in 0.5 s, where a home node's takes 50 ms.

**Test.** `the_checks_of_other_regions_have_time_to_connect` in `testing/lab/src/load/balancers.rs`. It checks the file. The lab still does not delay a TCP handshake.
