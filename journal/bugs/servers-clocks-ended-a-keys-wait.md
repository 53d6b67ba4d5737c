# The servers' clocks alone could end the wait before a key's destruction

**Found by** reading, during the work on cluster time.

**How it showed.** With cluster time pushed a week ahead, a plain client's `confirm` without `Date` erased a named key at once. A job that confirms whatever is due would do that.

**Cause.** For a client that told no time, cluster time stood in for its clock.

**Fix.** Such a client has seen no wait pass. The node answers 400 and asks for the header, and the sequencer refuses too, for a write that an older node passes on.

**Cost.** A plain HTTP client must send `Date` with `confirm`. The libraries, the command and the agent always have.

**Test.** `only_a_client_that_tells_the_time_ends_a_keys_wait`, and the 400 in `kedge/tests/keys.rs`.
