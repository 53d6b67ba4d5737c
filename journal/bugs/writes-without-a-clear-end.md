# Writes whose bodies had no clear end were carried out

**Found by** a model tester of the clients.

**How it showed.** A `PUT` over HTTP/1.0 with a value and no length stored an empty value, with 200. A `DELETE` with broken chunks
erased its secret.

**Cause.** The parser gives such a `PUT` no body, and a `DELETE`'s body was never read.

**Fix.** The first is refused, as RFC 1945 asks. A `DELETE`'s body is read to its end first.

**Cost.** None.

**Test.** `a_write_whose_body_has_no_clear_end_is_refused` in `crates/front/tests/rules/truth.rs`.
