# A read showed half of a write just after the format was raised

**Found by** a model, as a tester of the clients.

**How it showed.** For up to 2 s after `format raise`, a read of two pages through an agent had the old certificate with the new key.

**Cause.** The library skips a read's last step at format 4, where no write has several secrets. To be sure of the format it made a read, in the belief that any read tells it. Only a lease does.

**Fix.** `has_format` says no only by a member's lease whose nonce was made after the question. So `write_all`, `rollback` and the agent's other users of it are right at once too.

**Not chosen.** Waiting for the next lease is not enough: it may have been on its way already. Always sending the last step would make a node of 0.4.0 end the connection.

**Cost.** At format 4, each such question costs a lease in place of a read. Nothing at later formats.

**Test.** `a_raise_is_known_at_once_even_with_an_older_lease_on_its_way` in `crates/client/tests/changes.rs`.
