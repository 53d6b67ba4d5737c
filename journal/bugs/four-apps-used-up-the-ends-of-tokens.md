# Four apps used up the room for ended tokens

**Found by** a model that reviewed what 0.7.0 had listed as limits.

**How it showed.** Four apps each ended 1,024 tokens that would expire in one minute. A fifth app's `revoke-self` got 429, and its token worked on.

**Cause.** An app had a limit, and no reserve.

**Fix.** From format 8, room for 4,096 more a minute is divided equally among the apps. An app that is under its share can always end a token.
A limit that shrinks with the free room would need no count of the apps, but a dozen of them could still use it up.

**Cost.** The list can take 8 MiB, where it took 4. With over 4,096 apps each share is one token, and that many apps together can use the reserve up.

**Test.** `each_app_gets_its_share_whatever_the_others_have_ended`.
