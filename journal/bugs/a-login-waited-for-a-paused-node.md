# A login waited half a second for a paused node

**Cause.** One patience of 500 ms covered both the handshake and the registry's verdict. After the login, the client could dial the same node again.

**Options.** One shorter patience would send most logins to the registry twice, since a verdict takes a quorum round. Always dialling two nodes would remove the wait, but add a handshake to every login, which is a large part of a cold start's cost.

**Fix.** Another node is dialled after 50 ms without a handshake, and the beacon is asked. Only the winner carries the plea; a second does after 200 ms more than the handshake took. Both waits double. The client then starts at the node that answered.

**What is left.** A paused node costs 50 ms. One that shakes hands but can't reach the registry costs 200 ms. The extra dials in a crowd were not measured.

**Test.** `a_login_hardly_waits_for_a_paused_node` in `kedge/tests/login.rs`.
