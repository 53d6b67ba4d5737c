# HTTP/1.1 went on after a framing error, and `x#old` erased `x`

**Found by** a model tester of pressure on the client port.

**How it showed.** After a broken chunk the server answered 400, kept the connection, and carried out a DELETE that its sender may have meant as part of the body. A target with a `#` lost
all that followed it.

**Cause.** The body's parser had taken the bad line off the input and kept its state, so the next call went on from the next line. And the `http` crate drops a fragment in silence.

**Fix.** An error leaves the body in a state from which nothing more is taken, so the connection closes. A target with `#` gets 400. The node and the agent share this code.

**What is left.** Over HTTP/2 the `h2` crate hands over the target with its fragment already dropped (`server.rs`, `convert_poll_message`, in 0.4.21), so Kedge can't see one.

**Cost.** None.

**Tests.** `nothing_is_taken_after_a_broken_chunk` and `a_target_with_a_fragment_is_refused`.
