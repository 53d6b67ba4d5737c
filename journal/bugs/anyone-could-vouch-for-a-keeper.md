# Any CA or certifier could vouch for a keeper

**Found by** a model tester that played a platform team on 0.7.0.

**How it showed.** A test CA that was mapped only to `sandbox` certified the URI of production's keeper, published a root of its own, and read `payments`. An engineer with an hour's duty for the keeper's app did the same with `app issue`, by the manual's own recipe.

**Cause.** A keeper was known by its URI alone. Every other right comes from a CA, a URI and an app together.

**Fix.** The order that names a keeper binds it to CAs, apps and certifiers, and the proposal shows them. The raise to format 8 binds those that were named before. Until then a replica works out the same bond at each publication, outside the log, so servers of both releases still agree.

| For its CA | Verdict |
|---|---|
| Every CA that admits the URI when it is named | A sandbox that came first would be among them |
| A new option that names the CA | Keepers that are named already would stay open |
| The nearest: the cluster's own, or else the kept CA, or else the others if they agree on the app | Built. The first two can be any of the kept CA's clients anyway |

| For its certifier | Verdict |
|---|---|
| Only admins | It stops every keeper that a deploy job has issued |
| No delegate may certify the name once it is a keeper's | The same, for a job that issues it after the order |
| The app's certifiers at that time | The deploy job could still take over a keeper that an admin had issued |
| The one in the admin log. If that has none, those without limits, until the keeper first shows its own | Built |

The publication in the log also lacked its certifier, so one that a host had held back outlasted `delegate remove`. It has that now.

**Cost.** A keeper whose certificate comes from a second CA, while the kept one also maps its URI, is refused until it has another URI. So is one from a new delegate, until an admin issues it. Each says why. At format 7 any certifier without limits still counts, and a keeper of a third CA stops while another CA maps its URI to another app.

**Tests.** `policy/keepers/tests.rs` tries each way with a bond and without. Also `a_keeper_stays_with_its_certifier_also_if_it_was_named_before_the_raise` and `only_the_keepers_own_certifier_can_make_one`.
