# A bundle dropped a root whose key another had

**Found by.** A model tester who read the code against its libraries' sources.

**How it showed.** A root was listed with its renamed successor, and the old one's clients were refused.

**Cause.** Roots were kept by key. By RFC 5280 an anchor is a name and a key.

**Fix.** Both are kept. A connection still goes by the key, so it outlasts the removal of the other.

**Cost.** None.

**Test.** `a_bundle_keeps_a_root_under_each_of_its_names` in `server/tests/identity.rs`.
