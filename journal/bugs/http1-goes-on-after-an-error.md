# HTTP/1.1 went on after a framing error, and `x#old` erased `x`

**Found by** a model tester of pressure on the client port.

**How it showed.** After a broken chunk the server answered 400, kept the connection, and carried out a DELETE that its sender may have meant as part of the body. A target with a `#` lost
all that followed it.

**Cause.** The body's parser had taken the bad line off the input and kept its state, so the next call went on from the next line. And the `http` crate drops a fragment in silence.

**Fix.** An error leaves the body in a state from which nothing more is taken, so the connection closes. A target with `#` gets 400. The node and the agent share this code.

The first fix left HTTP/2 open, and a model tester showed it with curl. There the `h2` crate hands over the target with its fragment already dropped (`server.rs`, `convert_poll_message`, in 0.4.21), and has no hook before that.
A patched copy of `h2` would be 900 KB to keep up, and a second decoder would double each header's work. So `front/src/http2/fragments.rs` follows the frames and HPACK just far enough to know a pseudo-header's value, and turns a `#` there
into a `>`, whose Huffman code has the same length. `h2` then resets that stream alone. It needs only one bit for each entry of the dynamic table, since an index counts from the newest, and eviction takes the oldest.

**Cost,** not measured: a few steps for each byte of an HTTP/2 request's headers.

**Tests.** `nothing_is_taken_after_a_broken_chunk` and `a_target_with_a_fragment_is_refused`, and those in `fragments.rs`, which run against `h2` itself.
