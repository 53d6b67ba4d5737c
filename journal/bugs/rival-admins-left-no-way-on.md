# Two histories with an `admin set` each left no way on

**Found by** a model tester of the disks' keys, in two forms.

**How it showed.** The replicas got the disks of an abandoned history, which had newer admins. With every member running, `recover --accept-loss` waited for ever for a disk of that history. And a folder that was set aside
under a given-up `admin set` could not be put back once the admins had made another.

**Cause.** A recovery always took the newer admins, whose keys open no disk of the other history. I had thought that any other choice would let former admins win while the true nodes are off.

**Fix.** That was the wrong guess. Former admins who can make one `admin set` on old disks can make the newest too, so the rule only ever beat those who had made none. It still does. But with `--accept-loss`, a history does not win if every node that answers is
under an `admin set` that it has another in the place of. The registry's admins must give the order, the other history's must have signed it too, and the loss is shown.

A profile and a server's folder also kept the longest line of admins that they had ever seen. After such a recovery, new nodes were certified through the abandoned line, and turned away. Both now follow the registry where the two lines part.

**Cost.** None.

**Tests.** `a_loss_goes_on_with_the_only_history_whose_disks_open` and `no_recovery_goes_on_from_a_disk_whose_keys_it_gives_up` in `registry/tests/rules/branches.rs`.
