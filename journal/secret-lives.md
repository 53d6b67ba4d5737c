# A model of a secret, and what it found

A model that wrote none of the fixes wrote [the test](../docs/evidence/secret-lives.md) from the manual. Its first 700 sequences found two bugs in the refusal of a lifetime after `DeleteSecret`. `python/tests/test_secret_lives.py` has both.
