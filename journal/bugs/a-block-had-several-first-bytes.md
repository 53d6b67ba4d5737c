# A block had several first bytes

**Found by** a property test, by chance, in a run of all tests. It had been able to fail so ever since there were two formats.

**How it showed.** A block with another format's number in its first byte was read as the same block, with the same hash.

**Cause.** A header's hash is of its value, and no later format has changed a header. Disks and links are authenticated, so no wrong answer could follow.

**Fix.** A header must have the first format, as every release has written it. Exempting that byte in the test would have been quicker, and weaker.

**Cost.** None. **Test.** `a_block_has_one_first_byte`.
