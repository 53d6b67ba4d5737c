# Python took a cut answer for an empty secret

**Found by** a model, as a tester of the clients.

**How it showed.** A relay ended the connection after the `ETag` line, and `get` returned an empty value with the true version.

**Cause.** `http.client` takes the end of the stream for the end of the head, and an answer with no length for one that ends with the stream.

**Fix.** The reader under it raises at the end of the stream. A whole answer has a length or chunks, and is never read so far.

**Not chosen.** A check for a length after the head would pass a head that a proxy has reordered and that is cut inside its `ETag`.

**Cost.** A proxy that ends its answers only by closing no longer works. One test's stand-in server did that, and now gives a length.

**Test.** `test_an_answer_that_is_cut_at_any_byte_is_an_error` in `python/tests/test_whole_calls.py`.
