# A session that was probed too soon was lost, and its client stayed on TLS

**Found by** the project's tests, on a loaded machine: of 300 quiet clients, up to 16 never closed their connections.

**Cause.** A client's handshake ends before the node's. A new link waits for a pong before it probes its session, but a link that got a stream *again* did not. A busy node then
had no such session yet, and reset it, so the client had none to rest on. Only a connection was wasted; no answer was wrong.

**Fix.** A session is probed only once the node has sent something on its stream. It costs nothing.

**Test.** `a_session_is_probed_only_once_its_node_has_answered_on_the_stream` in `client/src/driver/connection/rest.rs`.
