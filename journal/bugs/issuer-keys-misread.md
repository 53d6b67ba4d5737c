# Two subjects got one URI, and some listed keys logged nobody in

**Found by.** A model tester of the clients.

**How it showed.** A numeric claim above 2^64 was rounded, so revoking the true subject cut off nobody. `ca add-issuer` took a modulus with a zero
byte in front, or one key for two algorithms, and each login failed.

**Cause.** The parser makes a float of such a number. The library refuses the zero. Keys were kept by a name that left out the algorithm.

**Fix.** A claim that is no 64-bit integer is refused. The zero is dropped when a token is checked, so listed keys work as they are. Each algorithm
has its entry. Keys that can verify nothing, such as short RSA keys and other curves, are left out, and a set with no other is refused.

**Cost.** Tokens whose claim is a fraction no longer log in.

**Test.** `a_claim_that_would_be_rounded_names_nobody` and `an_issuers_key_counts_in_each_form_that_it_is_listed_in` in `server/tests/identity.rs`.
