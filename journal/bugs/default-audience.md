# Two clusters took each other's tokens

**Found by.** A model tester of the project's defaults.

**How it showed.** The manual left `--audience` at `kedge`. With one issuer and mappings that match, a token for staging logged in at production.

**Cause.** An audience is all that a token says of its cluster, and the default was the same for all.

**Fix.** The manual and the Kubernetes manifest give the cluster its own. `ca add-issuer` notes beside the keys which cluster has the default, and
refuses it to another. Giving the order again without `--audience` keeps the present one.

That is partial, and no whole fix keeps working what works. A token for `kedge` must pass at a cluster that was set up with no `--audience`, or pods that follow the
earlier manual are locked out. Two such clusters that are set up from different folders exchange no message, and share no file. So each does what it would do
alone, and takes the token.

**Tried and dropped.** On paper: a default that names the cluster, for the reason above. A note in the admin's home folder would catch more, and would also
refuse every new development cluster.

**Cost.** A small file beside the keys.

**Test.** `a_second_cluster_with_the_same_keys_needs_an_audience_of_its_own`. What stays is `known_issue_clusters_that_are_set_up_apart_share_the_default_audience`.
