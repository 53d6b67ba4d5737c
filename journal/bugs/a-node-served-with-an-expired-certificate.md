# A node said that it served while its certificate had expired

**Symptom.** Right after `kedge dev` had migrated the recorded clusters of 0.2.0 and 0.3.0, curl failed with "certificate has expired". Less than a second later it worked.

**Wrong guesses.** I first took it for connections that were closed when the registry made its new root. Then I made the node watch for a leap of cluster time since
its admission. That changed nothing: the registry holds confirms until the time has caught up, so the node never sees the leap.

**Cause.** It has nothing to do with the migration. A node's certificate lasts two days from cluster time, and cluster time leaps over an outage only once the members
have reported their clocks. So after an outage of over two days, each node's first certificate has already expired. The node renews it by its host's clock, up to 500 ms later,
but called itself ready meanwhile. The archives never showed this before, since certificates lasted at least 30 days at their formats.

**Fix.** The node learns its certificate's end. While cluster time is past that, it counts as not yet registered, until it has the next one. Dating certificates by the replicas' clocks alone
would have let two hosts prolong them. `the_cluster_of_every_release_opens_whole` failed in four runs of four without the fix.
