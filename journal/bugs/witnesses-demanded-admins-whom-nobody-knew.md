# The witnesses demanded admins whom no server knew

**Found by** a model, in an audit of the limits.

**The problem.** Every disk goes back to before an `admin set`, and the new admins have run no command, so their profiles lack [their line and its receipt](a-line-travelled-without-its-receipt.md). The witnesses stop the cluster, and a recovery needs the admins whom their note names. The replicas take those for no admins. If the last signer's folder and the old keys were destroyed, nobody rules.

| Option | Verdict |
|---|---|
| New admins take office once a threshold of them have fetched receipts | The only fix without witnesses, since nothing else that outlasts the rollback has heard of the order. Still not built: `admin set` is how a stolen key is shut out, and would wait for a new person |
| **The note has the end of the line** | Chosen, from format 8. A replica that is behind verifies it, and treats it as it does its folder's line |

**Cost.** Up to 1,200 bytes in each note, and none until the admins first change. A set of three with two signatures takes about 400. My first limit of 2,048 did not fit a witness's record beside the longest addresses, as its test showed.

**What stays.** The limit stands without witnesses, if the forgotten sets don't fit, or if the witnesses were replaced between the disks' time and the `admin set`.

**Tests.** `the_witnesses_show_old_disks_the_office_of_admins_who_have_run_no_command`, and on real processes `with_witnesses_a_new_admin_whose_profile_knows_nothing_recovers…`.
