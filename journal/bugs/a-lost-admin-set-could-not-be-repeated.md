# An `admin set` that a recovery had lost could not be repeated

**Found by** a model tester of the operator's tools.

**How it showed.** An admin was dismissed while the key nodes were down, and the registry's disks were then lost. The repeat that the manual asks for exited with 0, "these are the admins already", and she stayed one.
Every other `admin set`, and `registry replace`, was refused.

**Cause.** The command went by its profile, which had noted the lost order, and never unlearnt one.

**Fix.** Only the registry says that nothing changes. Papers are made for the registry's admins whenever it is anchoring blocks, since most key nodes then go along with it. Otherwise the profile's still count, so
that a registry that went back gets no signature for former admins. The profile keeps the lost order until it is repeated, or a rival takes its place.

A model tester then repeated the order as soon as `recover` had ended, before the first anchor, and was refused. Where the profile and the registry differ, the command now waits for one.

**Cost.** Such a command waits up to 10 s while the key nodes are down.

**Test.** `an_admin_set_that_only_the_profile_knows_can_be_repeated_or_made_otherwise`. Its last round signs while the key nodes are paused.
