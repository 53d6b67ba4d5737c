# A stranger's chain of certificates held a client thread for seconds

**Found by.** A model tester who read the code against its libraries' sources.

**How it showed.** Twelve certificates of one name cost 0.13 s for each listed root, and other apps' derives waited.

**Cause.** The library's budget of 200,000 steps is for one call. Kedge made a call for each root, and went on after any error.

**Fix.** A chain has at most 16 intermediates, and three of one name. A root that no certificate names is skipped, and a spent budget ends the search.

**Cost.** Longer chains are refused.

**Test.** `a_chain_with_many_certificates_of_one_name_is_not_searched` in `server/tests/identity.rs`.
