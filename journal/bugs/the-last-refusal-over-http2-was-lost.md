# A cut-off node lost its last refusal over HTTP/2

**Found by** a model tester of the core.

**How it showed.** A node that could not judge a certificate answered 15 requests on one connection with 503, and closed it without the 16th answer or a GOAWAY.

**Cause.** It dropped the connection at its limit of requests. The `h2` crate sends only while the connection is polled.

**Fix.** At the limit it says goodbye, and polls on until the connection has ended.

**Cost.** None.

**Test.** In `front/src/unjudged.rs`.
