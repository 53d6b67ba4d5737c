# The install guide broke its own first sentence

**Found by.** A model tester who read the manual against itself.

**How it showed.** It promised a cluster that no one admin can open, then made one admin a certifier, and had an admin run commands as root on each
key node.

**Cause.** The example took the shortest way.

**Fix.** The certifier is the app's deployment job, and operators run what needs a login on a server. `init` says what one replica risks, `platform
issue` that a folder holds its key, and `app revoke` that the profile's folder has issued no such instance. Those three only warn: a trial needs one
replica, and a revocation must work from any admin's folder.

**Cost.** None.

**Test.** `the_guide_makes_a_cluster_that_survives_the_loss_of_a_region` follows the guide, and now checks that no admin can certify.
