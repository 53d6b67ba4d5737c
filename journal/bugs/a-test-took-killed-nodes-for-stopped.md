# A test took killed nodes for stopped ones

**Seen** twice in whole runs: `an_earlier_releases_audit_cursor_goes_on_after_a_cold_start` got exit 3 and an `unclosed` line from its first export after the upgrade. I put the first down to a busy machine. The second came on an idle one.

**Cause.** The test restarts its cluster by killing `kedge dev`, whose servers then exit at once, without closing their trails. So the line is true, and 3 is the documented exit code. The test was written for releases that did not report killed nodes.

**Mend.** That export must exit with 3 if it prints such a line, and with 0 otherwise. A gap, a silent node or a repeated record still fails the test. Stopping the cluster cleanly would have kept the 0, but taken the fault away.

I did not trace why most runs print no such line.
