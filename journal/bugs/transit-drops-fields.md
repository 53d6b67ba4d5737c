# Transit dropped settings and contexts, and said 200

**Found by** model testers of the clients and of backups.

**How it showed.** A signature verified under any `context` or `signature_context`. A key of type `hmac` encrypted.
`keys/pay/configure`, a slip, made a key and dropped its settings. A batch for a missing key got 200. A rotation got 429 after it
was made, if the app was past its read rate.

**Cause.** Each route took the fields that it knew and ignored the rest. A check's context was parsed and not passed on. A
change's answer came from a read, whose error stood for the change's.

**Fix.** Every route refuses a field that is set and that nothing took. `hmac` is refused for a new key, since no kind of key is
limited to HMACs. An error of the key or the caller fails a whole batch. A change whose read fails gets 204, and a second step's
failure 504. Patches that collide now pause at random: of 64 at once, 36 had got 429.

**Cost.** Requests with stray fields, which Vault only warns of, are refused.

**Test.** `test_transit_refuses_what_it_would_drop` and `test_a_rotation_is_not_refused_for_the_read_that_follows` in
`python/tests/test_limits.py`.
