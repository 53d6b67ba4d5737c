# A node that could not check certificates answered without the request's id

**Found by** a model, as a tester, once under load.

**Cause.** That 503 is written before any HTTP server has the connection, and looked at one byte of the request.

**Fix.** It reads the head, for up to 16 KiB in 16 reads, and gives the id back.

**Cost.** Those 16 KiB for each such connection, as HTTP/2 took already.

**Tests.** Both in `crates/front/src/unjudged.rs`.
