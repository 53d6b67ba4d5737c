# A shut HTTP/2 window had no timer

**Found by** a model tester of overload.

**How it showed.** One instance asked for 60 MiB and froze. Its app got 429 at that node for 77 s, until the idle connection was closed.

**Cause.** The 10 s for unread answers were counted at the socket. With HTTP/2 the answers wait in the library for the client's window, and the socket is idle.

**Fix.** `front/src/http2/unread.rs` keeps each answer that does not fit its window, and resets its stream once nothing of it has left for 10 s.
It is by stream, since a proxy can read some of a connection's answers and leave others.

**Cost.** Two more calls into the HTTP/2 library for each answer. Not measured.

**Test.** `an_answer_behind_a_shut_http2_window_is_given_up` in `front/tests/rules/memory.rs`.
