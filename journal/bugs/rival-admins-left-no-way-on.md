# Two histories with an `admin set` each leave no way on

**Found by** a model tester of the disks' keys, in two forms.

**How it showed.** The replicas got the disks of an abandoned history, which had newer admins. With every member running, `recover --accept-loss` waited for ever for a disk of that history. And a folder that was set aside
under a given-up `admin set` could not be put back once the admins had made another.

**Cause.** A recovery takes the newer admins, whose keys open no disk of the other history.

**A fix that was undone** (f3cc9d33). Former admins who can make one `admin set` on old disks can make the newest too, so I thought that another choice could give them nothing. With `--accept-loss`, a history did not win if every node that answered was
under a rival `admin set`. Both forms then ended, on real processes too.

**Why it was undone.** That argument covers attackers, and not accidents. A model tester had one node return from a given-up history while the others were down. `--accept-loss` then made a dismissed admin an admin again, with no loss shown if nobody had written.
And since the rival's admins ruled from the adoption on, that admin alone could agree to the loss. An outage that names its cure is the milder fault.

**What a second try needs.** The admins in office must agree by name to the change of admins, before any adoption. Today an order can name only a loss of writes, which is known only afterwards.

**Fix.** With [foundings](../foundings.md) no recovery prefers newer admins. It says which node or registry has the other ones. Once those nodes are stopped and those replicas emptied, either side can recover with its own profiles, and nobody else's history changes hands by accident.

**Tests.** `the_only_disk_of_rival_admins_is_used_once_the_replicas_are_empty` and `a_node_of_rival_admins_holds_a_recovery_up_until_it_is_stopped` in `registry/tests/rules/branches.rs`.
